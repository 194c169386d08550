//! The parameters of one model check.

use nuvale_types::Quorums;

/// A weakened rule or assumption. Each one must lead to a fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// S4: one vote fewer commits in one round, however many echoes the block has.
    SmallerFastQuorum,
    /// V4: the report of a leader that signed two chains is not replaced.
    KeepLeaderReport,
    /// V4: every report of the highest view is a candidate, and no block counts as prepared.
    IgnorePrepared,
    /// V4: the longest candidate wins even if the candidates conflict.
    AlwaysLongestChain,
    /// V4: without a conflict, a block must be in one more report.
    LargerReportCount,
    /// S2 and E1: `prepared` may be lower than the parent's and the last vote's.
    PreparedMayDecrease,
    /// V2: a node's report for view 1 counts in every view.
    AcceptStaleReport,
    /// V2: the certificate of a report's `prepared` block may be of any view.
    AcceptOtherViewCertificate,
    /// E4: an enclave proposes in a view that it has not stored, so a restart lets it start again.
    ProposeInUnstoredView,
    /// S3: a vote leaves the enclave before the counter is on disk.
    SkipCounterSync,
    /// E4: a restarted enclave echoes in its stored view, whose echoes it has forgotten.
    EchoAfterRestart,
    /// S8: one echo fewer forms a lock.
    SmallerEchoQuorum,
    /// S8: hosts sign the echoes, so a malicious one echoes every block.
    EchoWithHostKey,
    /// S8: an honest host votes without a lock.
    VoteWithoutLock,
    /// V2: a report needs no lock.
    AcceptReportWithoutLock,
    /// `max_faulty + 1` enclaves are broken.
    ExtraBrokenEnclave,
    /// `quorum` hosts are malicious.
    ExtraMaliciousHost,
}

/// The cluster, the adversary and the bounds of the search.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub quorums: Quorums,
    /// The most blocks that all leaders together propose. At most 15.
    pub max_blocks: usize,
    /// The most views in which a block is proposed.
    pub max_views: u8,
    /// Omits behavior that gives the adversary no further option under the correct rules: leaders
    /// with intact enclaves, restarts, and blocks that no valid report can name.
    pub is_reduced: bool,
    /// S8: votes need locks, and `quorum` of them commit in one round.
    pub has_echo_round: bool,
    pub mutation: Option<Mutation>,
}

impl Scope {
    /// Every behavior under the correct rules, with up to one view per block.
    pub fn new(node_count: usize, max_faulty: usize, max_blocks: usize) -> Self {
        assert!(max_faulty > 0, "max_faulty is 0, and the model needs a broken enclave");
        assert!(max_blocks < u16::BITS as usize, "max_blocks is {max_blocks}, above 15");
        Self {
            quorums: Quorums::new(node_count, max_faulty),
            max_blocks,
            max_views: max_blocks as u8,
            is_reduced: false,
            has_echo_round: false,
            mutation: None,
        }
    }

    /// Sets [`Scope::is_reduced`].
    #[must_use]
    pub fn reduce(self) -> Self {
        Self { is_reduced: true, ..self }
    }

    /// Sets [`Scope::has_echo_round`].
    #[must_use]
    pub fn with_echo_round(self) -> Self {
        Self { has_echo_round: true, ..self }
    }

    pub(crate) fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_one_round_threshold(&self) -> usize {
        if self.has_echo_round { self.quorums.quorum } else { self.quorums.fast_quorum }
    }

    pub(crate) fn get_fast_quorum(&self) -> usize {
        self.get_one_round_threshold() - usize::from(self.has(Mutation::SmallerFastQuorum))
    }

    /// V4.
    pub(crate) fn get_min_report_count(&self) -> usize {
        let Quorums { node_count, max_faulty, quorum, .. } = self.quorums;
        self.get_one_round_threshold() + quorum - node_count - max_faulty
            + usize::from(self.has(Mutation::LargerReportCount))
    }

    pub(crate) fn get_broken_count(&self) -> usize {
        self.quorums.max_faulty + usize::from(self.has(Mutation::ExtraBrokenEnclave))
    }

    /// Includes the hosts of broken enclaves.
    pub(crate) fn get_malicious_count(&self) -> usize {
        self.quorums.quorum - 1 + usize::from(self.has(Mutation::ExtraMaliciousHost))
    }
}
