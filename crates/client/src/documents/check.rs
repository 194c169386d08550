//! The checks of a document that need no neighboring leaf. They run on all cores.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use nuvale_api::files::json::parse_json;
use nuvale_types::merkle::{verify_consistency, verify_inclusion};
use nuvale_types::{
    CutoffProof, Digest, Epoch, EpochChain, EpochProof, EvidenceVerifier, Header, MemberStatement,
    Position, VerifiedCertificate, VerifyError,
};

use super::claim::{Claim, Document, LeafContent, TreeClaim, parse_document};
use crate::parallel::map_in_parallel;

pub(super) enum Checked {
    /// Later [`Checked::Headers`] may have to complete it.
    Evidence(Box<EvidenceVerifier>),
    Headers(Vec<Header>),
    Cutoff(CutoffProof),
    /// With the positions that it covers.
    Statement(Box<MemberStatement>, Range<u64>),
    Leaf {
        position: Position,
        leaf_hash: Digest,
        content: LeafContent,
    },
    /// Of a [`TreeClaim::Range`], the proof is not verified yet.
    Certified {
        certificate: VerifiedCertificate,
        claim: TreeClaim,
    },
}

/// Returns one result per text, and adds the epochs that the documents prove to `epochs`.
pub(super) fn check_documents(
    epochs: &mut EpochChain,
    texts: &[impl AsRef<[u8]> + Sync],
) -> Vec<anyhow::Result<Checked>> {
    let mut documents = map_in_parallel(texts, |text| parse_document(text.as_ref()));
    let proof_errors = extend_epochs(epochs, &mut documents);
    let certificates = verify_certificates(epochs, &documents);
    let format = epochs.get_envelope_format();
    let check_claim = |claim| match claim {
        Claim::Evidence(evidence) => {
            let committee = &epochs.get_certifiers(evidence.epoch)?;
            Ok(Checked::Evidence(Box::new(evidence.start_verification(committee)?)))
        }
        Claim::Headers(headers) => Ok(Checked::Headers(headers)),
        Claim::Cutoff(proof) => {
            proof.verify(epochs).map_err(|error| describe_error(&error, "cutoff", epochs))?;
            Ok(Checked::Cutoff(proof))
        }
        Claim::Statement(statement) => {
            let positions = statement
                .verify(epochs)
                .map_err(|error| describe_error(&error, "statement", epochs))?;
            Ok(Checked::Statement(statement, positions))
        }
        Claim::Leaf { position, leaf_hash, content, enveloped_entry } => {
            enveloped_entry.map_or(Ok(()), |entry| format.check_entry(position, &entry))?;
            Ok(Checked::Leaf { position, leaf_hash, content })
        }
        Claim::Certified { certificate, claim } => {
            let certificate = (certificates[certificate].as_ref())
                .map_err(|error| describe_error(error, "certificate", epochs))?;
            verify_claim(&claim, certificate)?;
            if let TreeClaim::Inclusion { position, entry, .. } = &claim {
                entry.iter().try_for_each(|entry| format.check_entry(*position, entry))?;
            }
            Ok(Checked::Certified { certificate: certificate.clone(), claim })
        }
    };
    let mut results = map_in_parallel(documents, |document| check_claim(document?.claim));
    for (index, proof_error) in proof_errors {
        if let Err(error) = &mut results[index] {
            *error = proof_error;
        }
    }
    results
}

fn describe_error(error: &VerifyError, subject: &str, epochs: &EpochChain) -> anyhow::Error {
    anyhow::Error::new(error.clone()).context(match error {
        VerifyError::UnknownEpoch(epoch) => format!(
            "the {subject} needs newer epoch proofs; run `nuvale configuration fetch`, or pass \
             the output of `nuvale epochs` to `nuvale verify --epochs`{}",
            describe_earlier_loss(epochs, *epoch)
        ),
        _ => format!("invalid {subject}"),
    })
}

fn describe_earlier_loss(epochs: &EpochChain, epoch: Epoch) -> String {
    epochs.find_earlier_loss(epoch).map_or_else(String::new, |loss| format!("; {loss}"))
}

fn verify_claim(claim: &TreeClaim, certificate: &VerifiedCertificate) -> anyhow::Result<()> {
    let committed = certificate.checkpoint();
    match claim {
        TreeClaim::Inclusion { position, leaf_hash, recorded_at, proof, .. } => {
            certificate.check_time(*recorded_at)?;
            verify_inclusion(*leaf_hash, position.0, proof, committed)
                .with_context(|| format!("position {position} does not hold this entry"))
        }
        TreeClaim::Consistency { old_checkpoint, proof } => {
            verify_consistency(*old_checkpoint, committed, proof)
                .context("old_checkpoint is not a prefix of the ledger")
        }
        TreeClaim::Range { checkpoint, .. } => {
            ensure!(*checkpoint == committed, "the certificate does not commit `checkpoint`");
            Ok(())
        }
    }
}

/// C4: adds the epochs that `documents` prove, and turns one with invalid proofs into an error.
///
/// C6: the document of a kept entry may carry the proof of an epoch that a recovery has dropped since. So an error
/// after an unproved tail is returned with the document's index, and counts only if the claim fails too.
fn extend_epochs(
    epochs: &mut EpochChain,
    documents: &mut [anyhow::Result<Document>],
) -> Vec<(usize, anyhow::Error)> {
    let mut add_proofs = |json: &str| -> anyhow::Result<Option<anyhow::Error>> {
        let proofs: Vec<Arc<EpochProof>> = parse_json(json).context("invalid `epoch_proofs`")?;
        for proof in proofs {
            let epoch = proof.record.change.epoch;
            if let Err(error) = epochs.extend(proof) {
                let loss = describe_earlier_loss(epochs, epoch);
                let error =
                    anyhow::Error::new(error).context(format!("invalid `epoch_proofs`{loss}"));
                return if loss.is_empty() { Err(error) } else { Ok(Some(error)) };
            }
        }
        Ok(None)
    };
    let (mut last_verified_json, mut proof_errors) = (None, Vec::new());
    for (index, document) in documents.iter_mut().enumerate() {
        if let Ok(Document { epoch_proofs: Some(json), .. }) = *document
            && last_verified_json != Some(json)
        {
            match add_proofs(json) {
                Ok(None) => last_verified_json = Some(json),
                Ok(Some(error)) => proof_errors.push((index, error)),
                Err(error) => *document = Err(error),
            }
        }
    }
    proof_errors
}

/// Maps the text of each certificate in `documents` to the result of its verification.
fn verify_certificates<'text>(
    epochs: &EpochChain,
    documents: &[anyhow::Result<Document<'text>>],
) -> HashMap<&'text str, Result<VerifiedCertificate, VerifyError>> {
    let find_certificate = |document: &Document<'text>| match document.claim {
        Claim::Certified { certificate, .. } => Some(certificate),
        Claim::Evidence(_)
        | Claim::Headers(_)
        | Claim::Cutoff(_)
        | Claim::Statement(_)
        | Claim::Leaf { .. } => None,
    };
    let mut certificates: Vec<_> =
        documents.iter().flatten().filter_map(find_certificate).collect();
    certificates.dedup();
    let verify_certificate = |json| {
        let certificate =
            parse_json(json).map_err(|error| VerifyError::Malformed(error.to_string()));
        epochs.verify_certificate(certificate?)
    };
    let distinct_certificates: HashSet<_> = certificates.into_iter().collect();
    HashMap::from_iter(map_in_parallel(distinct_certificates, |json| {
        (json, verify_certificate(json))
    }))
}
