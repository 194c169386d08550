//! Prints the lines that `nuvale verify` checks: receipts, evidence and Merkle proofs.

use nuvale_client::{Cluster, format_receipts, format_self_contained_line};
use nuvale_types::Receipt;
use serde::Serialize;

use crate::output::{print_bytes, print_in_parallel};

/// Prints one line for a third party, who may have nothing but the genesis.
pub fn print_self_contained(content: &impl Serialize, cluster: &Cluster) -> anyhow::Result<()> {
    let mut line = Vec::new();
    format_self_contained_line(&mut line, content, &cluster.get_epochs())?;
    print_bytes(&line)
}

pub fn print_self_contained_receipt(receipt: &Receipt, cluster: &Cluster) -> anyhow::Result<()> {
    let mut line = Vec::new();
    cluster.format_self_contained_receipt(&mut line, receipt)?;
    print_bytes(&line)
}

/// Prints one receipt per item.
pub fn print_receipts<T: Sync>(
    items: &[T],
    build_receipt: impl Fn(&T) -> Receipt + Sync,
) -> anyhow::Result<()> {
    print_in_parallel(items, |items, buffer| {
        format_receipts(buffer, items.iter().map(&build_receipt))
    })
}
