//! Explores every interleaving of two channels, the writes of the counter and the witness, and two crashes.
//! A crash drops any write in flight, as a torn slot does, and may restore any earlier counter.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};

use nuvale_enclave::Signer;

use super::tests::{list_requests, load_witness, start_signer};
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    ReleaseBeforeWrite,
    SkipRequestWrite,
    SkipResponseWrite,
    SkipRepeatedVote,
    SkipLostState,
    DeclareLossForPendingVote,
}

#[derive(Clone, Debug)]
enum Call {
    Sent(usize),
    Answered(Response),
    Held(Response),
}

#[derive(Clone)]
struct State {
    signer: Signer,
    /// Every counter that has been durable.
    counters: BTreeSet<Vec<u8>>,
    witness: CounterWitness,
    /// The durable witness, and then the writes in flight.
    writes: Vec<Vec<u8>>,
    /// Per channel, how many of those writes must complete before a release.
    awaited_counts: [usize; 2],
    calls: [Option<Call>; 2],
    next_request_index: usize,
    /// Each with the number of crashes before it.
    released: BTreeSet<(Vec<u8>, u8)>,
    crash_count: u8,
}

impl State {
    fn store_witness(&mut self) -> usize {
        self.writes.push(encode(&self.witness));
        self.writes.len() - 1
    }

    fn iter_released(&self) -> impl Iterator<Item = (Statement, u8)> {
        self.released.iter().map(|(bytes, count)| (borsh::from_slice(bytes).unwrap(), *count))
    }

    /// Like `EnclaveClient`. Returns `None` if the call cannot advance.
    fn advance_call(
        mut self,
        channel: usize,
        requests: &[Request],
        mutation: Option<Mutation>,
    ) -> Result<Option<Self>, &'static str> {
        self.calls[channel] = match self.calls[channel].take() {
            None => {
                let index = self.next_request_index;
                let is_of_channel =
                    |it: &&Request| usize::from(it.find_proposal_view().is_none()) == channel;
                let Some(request) = requests.get(index).filter(is_of_channel) else {
                    return Ok(None);
                };
                self.next_request_index += 1;
                if self.witness.record_request(request)
                    && mutation != Some(Mutation::SkipRequestWrite)
                {
                    self.awaited_counts[channel] = self.store_witness();
                }
                Some(Call::Sent(index))
            }
            Some(Call::Sent(index)) => {
                let response = self.signer.handle_request(&requests[index]);
                self.counters.insert(encode(self.signer.counter()));
                Some(Call::Answered(response))
            }
            Some(Call::Answered(response)) => {
                if self.witness.record_response(&response)
                    && mutation != Some(Mutation::SkipResponseWrite)
                {
                    self.awaited_counts = [self.store_witness(); 2];
                }
                Some(Call::Held(response))
            }
            Some(Call::Held(Response::Signed { statements, .. })) => {
                if self.awaited_counts[channel] > 0
                    && mutation != Some(Mutation::ReleaseBeforeWrite)
                {
                    return Ok(None);
                }
                let statement = statements[0].0;
                let is_echo = |it: Statement| matches!(it, Statement::Proposal(_));
                let is_of_predecessor = |(it, count): (Statement, u8)| {
                    is_echo(it) && it.view() == statement.view() && count < self.crash_count
                };
                if is_echo(statement) && self.iter_released().any(is_of_predecessor) {
                    return Err("two processes have echoed in one view");
                }
                self.released.insert((encode(&statement), self.crash_count));
                None
            }
            Some(Call::Held(_)) => None,
        };
        Ok(Some(self))
    }

    /// Returns `None` if the counter has lost state, which the rules of a rejoin cover.
    fn restart_host(
        mut self,
        counter: Counter,
        mutation: Option<Mutation>,
    ) -> Result<Option<Self>, &'static str> {
        let is_current = counter == *self.signer.counter();
        self.writes.truncate(1);
        self.witness = load_witness(Some(&self.writes[0]));
        let request = match (self.witness.find_start_request(&counter), mutation) {
            (Some(Request::Vote { .. }), Some(Mutation::SkipRepeatedVote))
            | (Some(Request::DeclareLostState), Some(Mutation::SkipLostState)) => None,
            (Some(_), Some(Mutation::DeclareLossForPendingVote)) => Some(Request::DeclareLostState),
            (request, _) => request,
        };
        self.signer = start_signer(Some(counter));
        self.signer.handle_request(&request.unwrap_or(Request::GetCounter));
        let counter = self.signer.counter().clone();
        if counter.has_lost_state {
            return if is_current { Err("a crash alone has caused lost state") } else { Ok(None) };
        }
        let is_missing = |(statement, _): (Statement, u8)| match statement {
            Statement::Vote(block) => {
                counter.last_vote.is_none_or(|it| it.block.height < block.height)
            }
            _ if statement.view() != counter.view => statement.view() > counter.view,
            Statement::Proposal(_) => false,
            _ => ![counter.report, counter.view_start].contains(&Some(statement)),
        };
        if self.iter_released().any(is_missing) {
            return Err("the counter lacks a released statement");
        }
        self.counters.insert(encode(&counter));
        self.witness.record_start(&counter);
        (self.calls, self.crash_count) = ([None, None], self.crash_count + 1);
        self.awaited_counts = [self.store_witness(); 2];
        Ok(Some(self))
    }
}

/// Returns the number of states, or the violated property.
fn explore_states(mutation: Option<Mutation>) -> Result<usize, &'static str> {
    // Two blocks of view 1, and the report, the view start and the first block of view 2.
    let requests = [&list_requests()[..4], &list_requests()[6..10]].concat();
    let (witness, hasher, mut visited) = (load_witness(None), RandomState::new(), HashSet::new());
    let mut stack = vec![State {
        signer: start_signer(Some(Counter::default())),
        counters: [encode(&Counter::default())].into(),
        writes: vec![encode(&witness)],
        witness,
        awaited_counts: [0; 2],
        calls: [None, None],
        next_request_index: 0,
        released: BTreeSet::new(),
        crash_count: 0,
    }];
    while let Some(state) = stack.pop() {
        let State { counters, writes, awaited_counts, released, .. } = &state;
        let encoded = encode(&(&state.witness, state.next_request_index as u8, state.crash_count));
        let text = format!("{:?}", (&state.signer, &state.calls));
        if !visited.insert(hasher.hash_one((
            counters,
            writes,
            awaited_counts,
            released,
            encoded,
            text,
        ))) {
            continue;
        }
        for channel in 0..2 {
            stack.extend(state.clone().advance_call(channel, &requests, mutation)?);
        }
        for counter in counters.iter().filter(|_| state.crash_count < 2) {
            stack
                .extend(state.clone().restart_host(borsh::from_slice(counter).unwrap(), mutation)?);
        }
        if writes.len() > 1 {
            let awaited_counts = awaited_counts.map(|count| count.saturating_sub(1));
            stack.push(State { writes: writes[1..].to_vec(), awaited_counts, ..state.clone() });
        }
    }
    Ok(visited.len())
}

#[test]
fn no_interleaving_hides_a_released_statement_and_no_crash_alone_loses_state() {
    println!("{} states", explore_states(None).unwrap());
}

#[test]
fn each_mutation_violates_a_property() {
    use Mutation::*;
    for mutation in [
        ReleaseBeforeWrite,
        SkipRequestWrite,
        SkipResponseWrite,
        SkipRepeatedVote,
        SkipLostState,
        DeclareLossForPendingVote,
    ] {
        assert!(explore_states(Some(mutation)).is_err(), "{mutation:?}");
    }
}
