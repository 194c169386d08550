//! What a running host answers to reads.

use nuvale_types::{Checkpoint, Position, Submission};

use super::Host;

impl Host {
    /// The checkpoint that the host's commit certificate states.
    pub fn read_checkpoint(&self) -> Checkpoint {
        let certificate = self.process.as_ref().and_then(|process| process.state.certificate());
        certificate.map_or(Checkpoint::empty(), |certificate| certificate.checkpoint())
    }

    pub fn find_position(&self, submission: &Submission) -> Option<Position> {
        self.process.as_ref()?.index.positions.get(&submission.digest()).copied()
    }
}
