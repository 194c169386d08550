//! The epochs against which an audit verifies receipts. Each side of a fork may end an epoch elsewhere,
//! and a receipt of either side is valid.

use nuvale_client::{FileVerifier, Line, Verdict};
use nuvale_types::{Committee, Epoch, EpochChain, VerifyError};

pub struct KnownEpochs {
    /// The saved epochs, and then one chain for each other side of a fork.
    chains: Vec<EpochChain>,
}

impl KnownEpochs {
    pub fn new(saved: EpochChain) -> Self {
        Self { chains: vec![saved] }
    }

    pub fn get_saved_chain(&self) -> &EpochChain {
        &self.chains[0]
    }

    pub fn iter_chains(&self) -> impl Iterator<Item = &EpochChain> {
        self.chains.iter()
    }

    pub fn add_chain(&mut self, chain: EpochChain) {
        if chain.proofs().iter().any(|proof| self.chains[0].extend(proof.clone()).is_err()) {
            self.chains.push(chain);
        }
    }

    /// Like [`FileVerifier::verify_group`], and accepts a line that is valid on any side.
    pub fn verify_group(&mut self, verifier: &mut FileVerifier, group: &[Line]) -> Vec<Verdict> {
        let (earlier_verifier, has_other_sides) = (verifier.clone(), self.chains.len() > 1);
        let verdicts = verifier.verify_group(&mut self.chains[0], group);
        if !verdicts
            .iter()
            .any(|it| has_epoch_conflict(it) || (has_other_sides && it.result.is_err()))
        {
            return verdicts;
        }
        *verifier = earlier_verifier;
        let mut verdicts = Vec::new();
        for line in group.chunks(1) {
            verdicts.extend(self.verify_line(verifier, line));
            // The caller reports the first error.
            if verdicts.last().is_some_and(|verdict| verdict.result.is_err()) {
                break;
            }
        }
        verdicts
    }

    /// If no side accepts `line`, returns its verdicts under the saved epochs.
    fn verify_line(&mut self, verifier: &mut FileVerifier, line: &[Line]) -> Vec<Verdict> {
        let earlier_verifier = verifier.clone();
        let verdicts = verifier.verify_group(&mut self.chains[0], line);
        if verdicts.iter().all(|verdict| verdict.result.is_ok()) {
            return verdicts;
        }
        let mut verify_with = |chain: &mut EpochChain| {
            *verifier = earlier_verifier.clone();
            let verdicts = verifier.verify_group(chain, line);
            verdicts.iter().all(|verdict| verdict.result.is_ok()).then_some(verdicts)
        };
        if let Some(accepted) = self.chains[1..].iter_mut().find_map(&mut verify_with) {
            return accepted;
        }
        for mut prefix in list_prefixes(&self.chains[0]).into_iter().rev() {
            if let Some(accepted) = verify_with(&mut prefix) {
                self.chains.push(prefix);
                return accepted;
            }
        }
        verdicts
    }
}

pub fn has_epoch_conflict(verdict: &Verdict) -> bool {
    let error = verdict.result.as_ref().err().and_then(|error| error.downcast_ref());
    matches!(error, Some(VerifyError::InvalidEpochChange(_) | VerifyError::LostTail { .. }))
}

/// The chains that end in each earlier epoch of `chain`, shortest first.
fn list_prefixes(chain: &EpochChain) -> Vec<EpochChain> {
    let genesis = chain.get_committee(Epoch(0)).expect("a chain starts at genesis");
    let mut prefix = EpochChain::from_committee(Committee::clone(genesis));
    let mut prefixes = Vec::new();
    for proof in chain.proofs() {
        prefixes.push(prefix.clone());
        prefix.extend(proof.clone()).expect("a chain has only valid proofs");
    }
    prefixes
}
