//! The lines of a read by position: its leaves, then the checkpoint that proves them.

use nuvale_types::{
    Certificate, Checkpoint, ConfigurationRecord, Digest, Entry, Position, VerifiedCertificate,
};
use serde::Serialize;

use super::leaf_query::Leaf;
use crate::format_line;

#[derive(Serialize)]
struct LeafLine<'page> {
    position: Position,
    leaf_hash: Digest,
    #[serde(flatten)]
    entry: Option<&'page Entry>,
    #[serde(skip_serializing_if = "Option::is_none")]
    configuration_record: Option<&'page ConfigurationRecord>,
}

#[derive(Serialize)]
pub struct CheckpointLine<'page> {
    checkpoint: Checkpoint,
    certificate: &'page Certificate,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    range_proof: &'page [Digest],
}

impl<'page> CheckpointLine<'page> {
    pub fn new(certificate: &'page VerifiedCertificate, range_proof: &'page [Digest]) -> Self {
        Self { checkpoint: certificate.checkpoint(), certificate, range_proof }
    }
}

pub fn format_leaves(leaves: &[Leaf], buffer: &mut Vec<u8>) -> serde_json::Result<()> {
    leaves.iter().try_for_each(|leaf| {
        let line = LeafLine {
            position: leaf.position,
            leaf_hash: leaf.leaf_hash,
            entry: leaf.entry.as_ref(),
            configuration_record: leaf.configuration_record.as_deref(),
        };
        format_line(buffer, &line)
    })
}
