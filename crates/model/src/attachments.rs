//! S3 and E8 on one honest node, with a power loss or an enclave restart at any instant.
//!
//! The other models assume that a node has the chain of its counter's vote, and that no released vote is
//! beyond the counter. Each node keeps both by itself, so they also hold if all lose power at once. Any
//! `quorum` that return then have valid reports whose chains the leader can fetch (V2, V3).

use stateright::{Model, Property};

pub const VOTE_IS_RECOVERABLE: &str = "a restart finds every block up to the counter's vote";
pub const VOTE_IS_STORED: &str = "the counter has every released vote";

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachmentMutation {
    /// The log and the counter are written at once, without an attachment.
    AttachNothing,
    /// A vote carries its own block, and no ancestor.
    AttachOnlyVotedBlock,
    /// The log may trail by more than the enclave retains.
    IgnoreRetention,
    /// Blocks count as attached from the request on, and stay so when the enclave restarts.
    TrustLostRequest,
    /// A torn write may leave the counter without its attachment.
    AcceptTornRecord,
    /// After a restart, the attached blocks count as logged.
    SkipLoggingAfterRestart,
    ReleaseBeforeWrite,
}

#[derive(Clone, Copy, Debug)]
pub struct AttachmentScope {
    pub block_count: u8,
    pub max_blocks_per_attachment: u8,
    /// How many blocks of the newest attachments the enclave retains.
    pub retained_block_count: u8,
    pub mutation: Option<AttachmentMutation>,
}

/// A vote for the first `end` blocks, with the blocks from index `start` on attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct VoteRequest {
    start: u8,
    end: u8,
}

/// Each number counts blocks from the start of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AttachmentState {
    logged_count: u8,
    stored_vote: u8,
    /// Oldest first.
    attachments: Vec<VoteRequest>,
    released_vote: u8,
    // A power loss erases the rest.
    appended_count: u8,
    /// What the host knows of `logged_count`.
    durable_count: u8,
    attached_count: u8,
    /// With whether its write has completed.
    request: Option<(VoteRequest, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachmentAction {
    AppendBlock,
    WriteLog,
    ReportDurable,
    RequestVote { end: u8 },
    WriteCounter,
    ReleaseVote,
    RestartEnclave { is_torn: bool },
    LosePower { is_torn: bool },
}

impl AttachmentState {
    fn count_recoverable_blocks(&self) -> u8 {
        let extend =
            |count: u8, it: &VoteRequest| if it.start <= count { count.max(it.end) } else { count };
        self.attachments.iter().fold(self.logged_count, extend)
    }
}

impl AttachmentScope {
    fn has_mutation(&self, mutation: AttachmentMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// S3.
    fn try_request_vote(&self, state: &mut AttachmentState, end: u8) -> Option<()> {
        use AttachmentMutation::*;
        let start = match self.mutation {
            Some(AttachNothing) => end,
            Some(AttachOnlyVotedBlock) => end - 1,
            _ => end.min(state.durable_count.max(state.attached_count)),
        };
        let is_retained = state.appended_count - state.durable_count
            <= self.retained_block_count - self.max_blocks_per_attachment
            || self.has_mutation(IgnoreRetention);
        (start == end || end - start <= self.max_blocks_per_attachment && is_retained)
            .then_some(())?;
        if self.has_mutation(TrustLostRequest) {
            state.attached_count = end;
        }
        state.request = Some((VoteRequest { start, end }, false));
        Some(())
    }

    /// E8. The enclave keeps no more than it must.
    fn write_counter(&self, state: &mut AttachmentState, request: VoteRequest) {
        (state.stored_vote, state.request) = (request.end, Some((request, true)));
        state.attachments.extend((request.start < request.end).then_some(request));
        while state.attachments.iter().map(|it| it.end - it.start).sum::<u8>()
            > self.retained_block_count
        {
            state.attachments.remove(0);
        }
    }

    fn restart_enclave(&self, state: &mut AttachmentState, is_torn: bool) {
        if let Some((request, _)) = state.request.take()
            && is_torn
            && self.has_mutation(AttachmentMutation::AcceptTornRecord)
        {
            state.stored_vote = request.end;
        }
        if !self.has_mutation(AttachmentMutation::TrustLostRequest) {
            state.attached_count = 0;
        }
    }
}

impl Model for AttachmentScope {
    type State = AttachmentState;
    type Action = AttachmentAction;

    fn init_states(&self) -> Vec<AttachmentState> {
        vec![AttachmentState::default()]
    }

    fn actions(&self, state: &AttachmentState, actions: &mut Vec<AttachmentAction>) {
        use AttachmentAction::*;
        actions.extend([AppendBlock, WriteLog, ReportDurable, WriteCounter, ReleaseVote]);
        actions
            .extend((state.stored_vote + 1..=state.appended_count).map(|end| RequestVote { end }));
        for is_torn in [false, true] {
            actions.extend([RestartEnclave { is_torn }, LosePower { is_torn }]);
        }
    }

    fn next_state(
        &self,
        previous: &AttachmentState,
        action: AttachmentAction,
    ) -> Option<AttachmentState> {
        use AttachmentAction::*;
        let mut state = previous.clone();
        match (action, state.request) {
            (AppendBlock, _) if state.appended_count < self.block_count => {
                state.appended_count += 1
            }
            (WriteLog, _)
                if (state.durable_count..state.appended_count).contains(&state.logged_count) =>
            {
                state.logged_count += 1
            }
            (ReportDurable, _) => state.durable_count = state.durable_count.max(state.logged_count),
            (RequestVote { end }, None) => self.try_request_vote(&mut state, end)?,
            (WriteCounter, Some((request, false))) => self.write_counter(&mut state, request),
            (ReleaseVote, Some((request, is_written)))
                if is_written || self.has_mutation(AttachmentMutation::ReleaseBeforeWrite) =>
            {
                (state.released_vote, state.attached_count, state.request) =
                    (request.end, request.end, None);
            }
            (RestartEnclave { is_torn }, _) => self.restart_enclave(&mut state, is_torn),
            (LosePower { is_torn }, _) => {
                self.restart_enclave(&mut state, is_torn);
                (state.appended_count, state.attached_count) =
                    (state.count_recoverable_blocks(), 0);
                state.durable_count =
                    match self.has_mutation(AttachmentMutation::SkipLoggingAfterRestart) {
                        true => state.appended_count,
                        false => state.logged_count,
                    };
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VOTE_IS_RECOVERABLE, |_, state: &AttachmentState| {
                state.stored_vote <= state.count_recoverable_blocks()
            }),
            Property::always(VOTE_IS_STORED, |_, state: &AttachmentState| {
                state.released_vote <= state.stored_vote
            }),
        ]
    }
}
