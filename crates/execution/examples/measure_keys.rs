//! Prints what validating and committing an entry costs the consensus thread, with and without a key.
//!
//! The blocks are those of the peak: 150 entries of 400 members, under 16 uncommitted ancestors.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{ExecutedBlock, KeyTable};
use nuvale_types::fixtures::{build_committee, encode_keyed_entry};
use nuvale_types::*;

const MEMBER_COUNT: u32 = 400;
const STREAMS_PER_MEMBER: u32 = 10;
const ENTRIES_PER_BLOCK: u64 = 150;
const ANCESTOR_COUNT: usize = 16;
/// Three generations and a half.
const BLOCK_COUNT: u64 = 24_000;

/// `read_lag` is the number of entries after each read size. Without one, the entries have no keys.
fn measure_blocks(entries_per_submission: u64, read_lag: Option<u64>) {
    let committee = build_committee(4, MEMBER_COUNT);
    let mut chain = ChainBuilder::new(committee.clone());
    let full_block = chain.commit_batches(Vec::new()).blocks[0].full_block.clone();
    let (mut state, mut uncommitted) = (chain.state.clone(), VecDeque::<Arc<ExecutedBlock>>::new());
    let mut table = KeyTable::from_state(&state).expect("a new ledger has a window");
    let mut heads = vec![StreamHead::EMPTY; (MEMBER_COUNT * STREAMS_PER_MEMBER) as usize];
    let (mut validations, mut commits, mut allocations) = (Vec::new(), Vec::new(), Vec::new());
    for size in (0..BLOCK_COUNT).map(|index| index * ENTRIES_PER_BLOCK) {
        let mut build_submission = |position: u64| {
            let index =
                (position.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % heads.len() as u32;
            let stream_id = match read_lag {
                Some(_) => KeyedStreams::DEFAULT.get_stream_id(index / MEMBER_COUNT),
                None => StreamId(index / MEMBER_COUNT),
            };
            let stream = StreamKey { member_id: MemberId(index % MEMBER_COUNT), stream_id };
            let header =
                SubmissionHeader { stream, previous: heads[index as usize], salt: Salt::ZERO };
            let keys = (position..position + entries_per_submission).map(|it| it.to_string());
            let payloads = Vec::from_iter(keys.map(|key| encode_keyed_entry(&committee, &key)));
            let genesis_digest = committee.genesis_block().digest;
            let version =
                read_lag.map(|lag| ReadVersion { genesis_digest, size: size.saturating_sub(lag) });
            let unsigned = UnsignedSubmission::with_read_version(header, version, &payloads);
            let submission =
                unsigned.expect("the keys are distinct").attach_signature(Signature::ZERO);
            heads[index as usize] = submission.get_next_head();
            submission
        };
        let positions = (size..size + ENTRIES_PER_BLOCK).step_by(entries_per_submission as usize);
        let batches =
            [chain.build_batch(positions.map(&mut build_submission).collect(), Vec::new())];

        let start_time = Instant::now();
        let ancestors = Vec::from_iter(uncommitted.iter().map(|block| &block.execution));
        let execution = state.execute_with_keys(&ancestors, &batches, &table);
        validations.push(start_time.elapsed());
        assert_eq!(execution.checkpoint.size, size + ENTRIES_PER_BLOCK);
        uncommitted.push_front(ExecutedBlock { full_block: full_block.clone(), execution }.into());
        if uncommitted.len() <= ANCESTOR_COUNT {
            continue;
        }
        let count_keys = |state: &nuvale_execution::CommittedState| {
            state.key_window().map(|window| window.generations()[1].count_keys())
        };
        let (key_count, start_time) = (count_keys(&state), Instant::now());
        state = state.apply_uncertified(uncommitted.pop_back().as_slice());
        table.update(&state);
        commits.push(start_time.elapsed());
        if read_lag.is_some() && [key_count, count_keys(&state)].contains(&Some(0)) {
            allocations.extend(commits.last().copied());
        }
    }
    let get_median_ns = |mut durations: Vec<Duration>| {
        durations.sort_unstable();
        durations[durations.len() / 2].as_nanos() / u128::from(ENTRIES_PER_BLOCK)
    };
    println!(
        "{entries_per_submission:>2} entries per submission, read lag {read_lag:?}: validation {} ns and commit {} ns \
         per entry; commits that end or start a generation: {allocations:.2?}",
        get_median_ns(validations),
        get_median_ns(commits)
    );
}

fn main() {
    for entries_per_submission in [1, 10] {
        for read_lag in [None, Some(5000), Some(1 << 18)] {
            measure_blocks(entries_per_submission, read_lag);
        }
    }
}
