//! Proves with linked headers that no certificate of an entry is much earlier than a given one.

use bytes::Bytes;
use nuvale_types::encoding::decode;
use nuvale_types::{Header, Position};

/// As late as an honest node's certificate for a group of entries.
const MAX_PROVED_DELAY_MS: u64 = 250;

/// Whether `ancestors` link the certified `header` to a block without `position`, and no block in between is much
/// earlier. A certificate that commits `position` is of one of those blocks, or of a later one.
pub(super) fn verify_timeliness(header: &Header, ancestors: &[Bytes], position: Position) -> bool {
    let mut parent_digest = header.parent;
    for encoded in ancestors {
        let ancestor = decode::<Header>(encoded).ok();
        let Some(ancestor) = ancestor.filter(|it| it.compute_digest() == parent_digest) else {
            return false;
        };
        if ancestor.checkpoint.size <= position.0 {
            return !header.is_recovery();
        }
        if header.timestamp_ms > ancestor.timestamp_ms.saturating_add(MAX_PROVED_DELAY_MS) {
            return false;
        }
        parent_digest = ancestor.parent;
    }
    false
}

#[cfg(test)]
mod tests {
    use nuvale_types::encoding::encode;
    use nuvale_types::fixtures::build_configuration;
    use nuvale_types::{BlockRef, Checkpoint, Committee, Digest, Epoch, Height, View};

    use super::*;

    /// A block of one leaf for each of `times_ms`. Returns the last header and its encoded ancestors.
    fn build_chain(times_ms: &[u64]) -> (Header, Vec<Bytes>) {
        let committee = Committee::from_genesis(build_configuration(4, 1)).unwrap();
        let (mut parent, mut headers): (BlockRef, _) = (committee.genesis_block(), Vec::new());
        for &timestamp_ms in times_ms {
            let header = headers.push_mut(Header {
                format_version: committee.configuration().format_version,
                ledger_id: committee.ledger_id(),
                epoch: Epoch(0),
                view: View(1),
                height: Height(parent.height.0 + 1),
                parent: parent.digest,
                batch_list_digest: Digest::ZERO,
                checkpoint: Checkpoint { size: parent.checkpoint.size + 1, root: Digest::ZERO },
                prepared: parent,
                timestamp_ms,
            });
            parent = header.compute_ref();
        }
        (headers.pop().unwrap(), headers.iter().rev().map(|it| encode(it).into()).collect())
    }

    #[test]
    fn only_a_linked_chain_of_close_times_proves_timeliness() {
        let (header, ancestors) = build_chain(&[0, 5000, 9000, 9100, 9250]);
        let verdicts =
            [0, 1, 2, 3, 4].map(|it| verify_timeliness(&header, &ancestors, Position(it)));
        assert_eq!(verdicts, [false, false, true, true, true]);
        let (_, forged) = build_chain(&[0, 9000, 9000, 9100, 9250]);
        for (ancestors, position) in [(&ancestors[..2], 2), (&ancestors[3..], 1), (&forged[..], 1)]
        {
            assert!(!verify_timeliness(&header, ancestors, Position(position)));
        }
    }
}
