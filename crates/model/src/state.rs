//! The tree of proposed blocks and the counters of the intact enclaves.

use crate::{Mutation, Scope};

/// An index into [`State::blocks`]. It stands in for a digest.
pub type BlockIndex = u8;

pub const GENESIS: BlockIndex = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BlockSet(pub(crate) u16);

impl BlockSet {
    pub fn contains(self, block: BlockIndex) -> bool {
        self.0 >> block & 1 == 1
    }

    #[must_use]
    pub fn with(self, block: BlockIndex) -> Self {
        Self(self.0 | 1 << block)
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// In ascending order, so ancestors come before their descendants.
    pub fn iter(self) -> impl Iterator<Item = BlockIndex> {
        let mut remaining = self.0;
        std::iter::from_fn(move || {
            let block = remaining.trailing_zeros() as BlockIndex;
            remaining &= remaining.checked_sub(1)?;
            Some(block)
        })
    }
}

impl FromIterator<BlockIndex> for BlockSet {
    fn from_iter<I: IntoIterator<Item = BlockIndex>>(blocks: I) -> Self {
        blocks.into_iter().fold(Self::default(), Self::with)
    }
}

/// The kind of enclave that signs a view's proposals. Its host is malicious either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Leader {
    #[default]
    Broken,
    Intact,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Block {
    pub view: u8,
    pub height: u8,
    pub parent: BlockIndex,
    pub prepared: BlockIndex,
    pub leader: Leader,
    /// This block and its ancestors.
    pub(crate) chain: BlockSet,
    /// S2: this header and every earlier one of the view pass an honest host's checks.
    pub(crate) is_valid: bool,
    /// V2: a report of a vote for this block passes every node's checks.
    pub(crate) is_reportable: bool,
    pub(crate) has_quorum_certificate: bool,
}

/// A node whose enclave is intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Voter {
    pub is_host_honest: bool,
    pub last_vote: BlockIndex,
    /// The last vote in the counter on disk.
    pub stored_vote: BlockIndex,
    pub next_echo: NextProposal,
}

/// E1 and E4: what an intact enclave may propose or echo next. A restart erases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum NextProposal {
    Any,
    ChildOf(BlockIndex),
    Forbidden,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Genesis, then every proposed block. Each follows its parent.
    pub blocks: Vec<Block>,
    /// Voter 0 has a malicious host and is the leader whenever the leader is intact.
    pub(crate) voters: Vec<Voter>,
    pub(crate) view: u8,
    pub(crate) leader: Leader,
    pub(crate) next_proposal: NextProposal,
    /// The blocks with a view certificate for the current view.
    pub(crate) bases: BlockSet,
    /// Every committed block and its ancestors.
    pub(crate) committed: BlockSet,
}

impl State {
    pub(crate) fn new(scope: &Scope) -> Self {
        let chain = BlockSet::default().with(GENESIS);
        let build_voter = |node_index| Voter {
            is_host_honest: node_index >= scope.get_malicious_count(),
            last_vote: GENESIS,
            stored_vote: GENESIS,
            next_echo: NextProposal::Any,
        };
        let genesis =
            Block { chain, is_reportable: true, has_quorum_certificate: true, ..Block::default() };
        Self {
            blocks: vec![genesis],
            voters: (scope.get_broken_count()..scope.quorums.node_count).map(build_voter).collect(),
            view: 0,
            leader: Leader::Broken,
            next_proposal: NextProposal::Forbidden,
            bases: BlockSet::default(),
            committed: chain,
        }
    }

    pub fn get_block(&self, block: BlockIndex) -> &Block {
        &self.blocks[usize::from(block)]
    }

    pub(crate) fn get_newest_block(&self) -> &Block {
        self.blocks.last().expect("genesis is always present")
    }

    pub(crate) fn find_blocks(&self, predicate: impl Fn(&Block) -> bool) -> BlockSet {
        (0..)
            .zip(&self.blocks)
            .filter(|(_, block)| predicate(block))
            .map(|(index, _)| index)
            .collect()
    }

    /// Whether `blocks` are all ancestors of `tip` or equal to it.
    pub(crate) fn is_under(&self, blocks: BlockSet, tip: BlockIndex) -> bool {
        blocks.is_subset(self.get_block(tip).chain)
    }

    pub(crate) fn is_one_chain(&self, blocks: BlockSet) -> bool {
        blocks.iter().last().is_none_or(|tip| self.is_under(blocks, tip))
    }

    /// The symmetry reduction. The identity of an intact leader matters only if it can sign two
    /// chains, because V4 then replaces its report.
    pub(crate) fn sort_voters(&mut self, scope: &Scope) {
        let first_index = usize::from(scope.has(Mutation::ProposeInUnstoredView));
        self.voters[first_index..].sort_unstable();
    }
}
