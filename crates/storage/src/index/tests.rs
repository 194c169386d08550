use nuvale_types::MemberId;
use nuvale_types::compression::Packing;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::merkle::Subtree;

use super::*;

const LARGE_COUNT: u64 = 5 << 40;

#[test]
fn rows_above_32_bits_keep_their_values_and_addresses() {
    let id = TableId::Submissions;
    let state = decode(&encode(&(LARGE_COUNT, Vec::<u8>::new()))).unwrap();
    let mut table = Table::new(id, state, 0);
    let first_row = table.get_row_count();
    for offset in 0..200 {
        let count = Count(LARGE_COUNT + offset);
        table.push(&SubmissionRow {
            extent: Extent { offset: LogOffset::START, length: 1 },
            packing: Packing::Uncompressed,
            member_id: MemberId(0),
            entry_count: 1,
            first_position: count,
            first_sequence: count,
            previous_row: count,
            jump_row: count,
        });
    }
    let encoded = table.copy_recent_rows(&(first_row + 90..first_row + 199));
    let rows: Vec<SubmissionRow> = TableId::Submissions.decode_rows(&encoded).collect();
    assert!(rows.iter().map(|row| row.first_position.0).eq(LARGE_COUNT + 90..LARGE_COUNT + 199));
    assert_eq!(table.get_unwritten_pages().first_page, LARGE_COUNT);
}

#[test]
fn recent_tree_continues_a_frontier_above_32_bits() {
    let mut frontier =
        Frontier::from_hashes(LARGE_COUNT, vec![Digest([1; 32]), Digest([2; 32])]).unwrap();
    let mut tree = RecentTree::new(&frontier);
    for byte in 0..=u8::MAX {
        frontier.push_subtree(0, Digest([byte; 32]), |subtree, hash| tree.push(subtree, *hash));
    }
    let hashes =
        Subtree::cover_range(0..frontier.size()).map(|subtree| tree.find_hash(subtree).unwrap());
    assert!(hashes.eq(frontier.hashes().iter().copied()));
    assert_eq!(tree.find_hash(Subtree { level: 0, index: LARGE_COUNT + 9 }), Some(Digest([9; 32])));
    assert_eq!(tree.find_hash(Subtree { level: 0, index: LARGE_COUNT - 1 }), None);
}

#[test]
fn jump_pointers_reach_any_row_in_logarithmic_steps() {
    const ROW_COUNT: u64 = 1 << 16;
    let mut chain = StreamChain::default();
    let pointers: Vec<_> = (0..ROW_COUNT).map(|row| chain.push(Count(row))).collect();
    assert!(encode(&chain).len() < 256);
    for target in (0..ROW_COUNT).step_by(97) {
        let follow = |row: &u64| {
            let (Count(previous), Count(jump)) = pointers[*row as usize];
            (*row > target).then_some(if (target..*row).contains(&jump) { jump } else { previous })
        };
        assert!(std::iter::successors(Some(ROW_COUNT - 1), follow).count() <= 3 * 16);
    }
}
