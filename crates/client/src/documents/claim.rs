//! What each kind of document states. Every field of a document is part of its claim.

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use nuvale_api::files::json::parse_json;
use nuvale_types::encoding::base64_bytes;
use nuvale_types::envelope::ENVELOPE_PREFIX;
use nuvale_types::envelope::EncodedEnvelope;
use nuvale_types::merkle::RangeProof;
use nuvale_types::{
    BlockTime, Checkpoint, ConfigurationRecord, Cutoff, CutoffProof, Digest, Entry, Epoch,
    Evidence, EvidenceKind, Header, MemberId, MemberStatement, NodeId, NodeSignature, Position,
    Salt, SignedStatement, StreamId, StreamKey,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// Consecutive documents mostly repeat their certificate and epoch proofs. Those stay text, so
/// that each distinct text is parsed and verified once.
pub(super) struct Document<'text> {
    pub epoch_proofs: Option<&'text str>,
    pub claim: Claim<'text>,
}

pub(super) enum Claim<'text> {
    Evidence(Box<Evidence>),
    /// Linking headers that the preceding evidence omits.
    Headers(Vec<Header>),
    Cutoff(CutoffProof),
    Statement(Box<MemberStatement>),
    /// A line of `nuvale read`, which a later [`TreeClaim::Range`] proves.
    Leaf {
        position: Position,
        leaf_hash: Digest,
        content: LeafContent,
        /// Present if it may have an envelope, which needs a check against the epochs.
        enveloped_entry: Option<Box<Entry>>,
    },
    Certified {
        certificate: &'text str,
        claim: TreeClaim,
    },
}

/// What a line of `nuvale read` has besides its hash.
#[derive(Clone, Copy)]
pub(super) enum LeafContent {
    Absent,
    ConfigurationRecord,
    Entry { stream: StreamKey, sequence: u64 },
}

/// A claim about the checkpoint that a certificate commits.
pub(super) enum TreeClaim {
    /// A receipt if it has `entry`.
    Inclusion {
        position: Position,
        leaf_hash: Digest,
        entry: Option<Entry>,
        recorded_at: Option<BlockTime>,
        proof: Vec<Digest>,
    },
    Consistency {
        old_checkpoint: Checkpoint,
        proof: Vec<Digest>,
    },
    /// The last line of `nuvale read`.
    Range {
        checkpoint: Checkpoint,
        proof: RangeProof,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Payload(#[serde(with = "base64_bytes")] Bytes);

macro_rules! define_fields {
    ($($(#[$attribute:meta])* $name:ident: $type:ty,)*) => {
        /// The fields of all kinds of documents.
        #[derive(Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Fields<'text> {
            $($(#[$attribute])* #[serde(skip_serializing_if = "Option::is_none")] $name: Option<$type>,)*
        }

        impl Fields<'_> {
            fn find_remaining_name(&self) -> Option<&'static str> {
                None$(.or(self.$name.is_some().then_some(stringify!($name))))*
            }
        }
    };
}

// In the order in which they are printed, which `parse_json` checks with one comparison.
define_fields! {
    position: Position,
    recorded_at: BlockTime,
    leaf_hash: Digest,
    member_id: MemberId,
    stream_id: StreamId,
    sequence: u64,
    salt: Salt,
    envelope: EncodedEnvelope,
    payload_base64: Payload,
    configuration_record: Box<ConfigurationRecord>,
    inclusion_proof: Vec<Digest>,
    old_checkpoint: Checkpoint,
    consistency_proof: Vec<Digest>,
    cutoff: BlockTime,
    checkpoint: Checkpoint,
    #[serde(borrow)] certificate: &'text RawValue,
    range_proof: Vec<Digest>,
    node_id: NodeId,
    kind: EvidenceKind,
    epoch: Epoch,
    signatures: Vec<NodeSignature>,
    first: Box<SignedStatement>,
    second: Box<SignedStatement>,
    headers: Vec<Header>,
    statement: Box<MemberStatement>,
    #[serde(borrow)] epoch_proofs: &'text RawValue,
}

macro_rules! take_field {
    ($fields:ident.$name:ident) => {
        $fields.$name.take().context(concat!("missing field `", stringify!($name), "`"))?
    };
}

pub(super) fn parse_document(json: &[u8]) -> anyhow::Result<Document<'_>> {
    let text = str::from_utf8(super::trim_line(json)).context("malformed JSON")?;
    let mut fields: Fields = parse_json(text).context("malformed JSON")?;
    let epoch_proofs = fields.epoch_proofs.take().map(RawValue::get);
    let claim = fields.take_claim()?;
    if let Some(name) = fields.find_remaining_name() {
        bail!("unexpected field `{name}` in this kind of document");
    }
    Ok(Document { epoch_proofs, claim })
}

impl<'text> Fields<'text> {
    fn take_claim(&mut self) -> anyhow::Result<Claim<'text>> {
        if self.kind.is_some() {
            return Ok(Claim::Evidence(Box::new(self.take_evidence()?)));
        }
        if let Some(headers) = self.headers.take() {
            return Ok(Claim::Headers(headers));
        }
        if let Some(statement) = self.statement.take() {
            return Ok(Claim::Statement(statement));
        }
        if let Some(time) = self.cutoff.take() {
            return Ok(Claim::Cutoff(CutoffProof {
                cutoff: Cutoff { time, checkpoint: take_field!(self.checkpoint) },
                epoch: take_field!(self.epoch),
                signatures: take_field!(self.signatures),
            }));
        }
        if let Some(certificate) = self.certificate.take().map(RawValue::get) {
            return Ok(Claim::Certified { certificate, claim: self.take_tree_claim()? });
        }
        ensure!(
            self.leaf_hash.is_some() && self.inclusion_proof.is_none(),
            "expected a receipt or proof with `certificate`, or evidence with `kind`"
        );
        let mut enveloped_entry = None;
        let (content, content_hash) = if let Some(record) = self.configuration_record.take() {
            (LeafContent::ConfigurationRecord, Some(record.compute_leaf_hash()))
        } else if let Some(entry) = self.take_entry()? {
            let stream = StreamKey { member_id: entry.member_id, stream_id: entry.stream_id };
            let content = LeafContent::Entry { stream, sequence: entry.sequence };
            let leaf_hash = entry.compute_leaf_hash();
            let may_have_envelope =
                entry.envelope.is_some() || entry.payload.starts_with(ENVELOPE_PREFIX);
            enveloped_entry = may_have_envelope.then(|| entry.into());
            (content, Some(leaf_hash))
        } else {
            (LeafContent::Absent, None)
        };
        let leaf_hash = self.take_leaf_hash(content_hash)?;
        Ok(Claim::Leaf {
            position: take_field!(self.position),
            leaf_hash,
            content,
            enveloped_entry,
        })
    }

    fn take_tree_claim(&mut self) -> anyhow::Result<TreeClaim> {
        if let Some(checkpoint) = self.checkpoint.take() {
            let proof = RangeProof { hashes: self.range_proof.take().unwrap_or_default() };
            return Ok(TreeClaim::Range { checkpoint, proof });
        }
        if self.position.is_none()
            && let Some(old_checkpoint) = self.old_checkpoint.take()
        {
            let proof = take_field!(self.consistency_proof);
            return Ok(TreeClaim::Consistency { old_checkpoint, proof });
        }
        let (position, entry) = (take_field!(self.position), self.take_entry()?);
        let leaf_hash = self.take_leaf_hash(entry.as_ref().map(Entry::compute_leaf_hash))?;
        let proof = take_field!(self.inclusion_proof);
        let recorded_at = self.recorded_at.take();
        Ok(TreeClaim::Inclusion { position, leaf_hash, entry, recorded_at, proof })
    }

    fn take_entry(&mut self) -> anyhow::Result<Option<Entry>> {
        let Some(Payload(payload)) = self.payload_base64.take() else { return Ok(None) };
        Ok(Some(Entry {
            member_id: take_field!(self.member_id),
            stream_id: take_field!(self.stream_id),
            sequence: take_field!(self.sequence),
            salt: take_field!(self.salt),
            envelope: self.envelope.take(),
            payload,
        }))
    }

    /// `content_hash` is that of the entry or record that the document has, if any.
    fn take_leaf_hash(&mut self, content_hash: Option<Digest>) -> anyhow::Result<Digest> {
        match (self.leaf_hash.take(), content_hash) {
            (Some(stated), Some(computed)) if stated != computed => {
                bail!("`leaf_hash` is {stated}, and the hash of the content is {computed}")
            }
            (stated, computed) => stated.or(computed).context("missing field `payload_base64`"),
        }
    }

    fn take_evidence(&mut self) -> anyhow::Result<Evidence> {
        Ok(Evidence {
            node_id: take_field!(self.node_id),
            kind: take_field!(self.kind),
            epoch: take_field!(self.epoch),
            first: *take_field!(self.first),
            second: *take_field!(self.second),
            headers: take_field!(self.headers),
        })
    }
}
