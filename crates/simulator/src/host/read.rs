//! What a running host answers to reads.

use nuvale_types::{Checkpoint, Position, Submission};

use super::Host;

impl Host {
    /// The checkpoint that the host's commit certificate states.
    pub fn read_checkpoint(&self) -> Checkpoint {
        let certificate = self.process.as_ref().and_then(|process| process.state.certificate());
        certificate.map_or(Checkpoint::empty(), |certificate| certificate.checkpoint())
    }

    /// 0 if the host is down.
    pub fn get_committed_size(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.state.tip().checkpoint.size)
    }

    pub fn find_position(&self, submission: &Submission) -> Option<Position> {
        self.process.as_ref()?.index.positions.get(&submission.digest()).copied()
    }
}
