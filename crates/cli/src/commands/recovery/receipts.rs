//! The certificates in the files of `recovery plan --receipts`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use nuvale_client::{FileVerifier, Verdict};
use nuvale_types::{Epoch, EpochChain, VerifiedCertificate};

use crate::proof_file::read_document_groups;

/// Returns the highest certificate of each epoch in the file, and adds the epochs that it proves to `epochs`.
pub fn read_highest_certificates(
    path: &Path,
    epochs: &mut EpochChain,
) -> anyhow::Result<Vec<VerifiedCertificate>> {
    let mut highest_by_epoch: BTreeMap<Epoch, VerifiedCertificate> = BTreeMap::new();
    let mut record_verdict = |Verdict { line_number, result, .. }| {
        let line = result.with_context(|| format!("line {line_number} of {path:?} is invalid"))?;
        if let Some(certificate) = line.map(|line| line.certificate) {
            let highest = highest_by_epoch.entry(certificate.header.epoch);
            let highest = highest.or_insert_with(|| certificate.clone());
            if certificate.committed_block().height > highest.committed_block().height {
                *highest = certificate;
            }
        }
        anyhow::Ok(())
    };
    let mut verifier = FileVerifier::default();
    for group in read_document_groups(path)? {
        verifier.verify_group(epochs, &group?).into_iter().try_for_each(&mut record_verdict)?;
    }
    verifier.finish().into_iter().try_for_each(record_verdict)?;
    ensure!(!highest_by_epoch.is_empty(), "{path:?} contains no receipt or proof");
    Ok(highest_by_epoch.into_values().collect())
}
