//! Joins a line of evidence and the lines with its omitted headers into one verdict.

use anyhow::anyhow;
use nuvale_types::{EvidenceVerifier, Header};

use super::{FileVerifier, ProvedFact, Verdict};

#[derive(Clone)]
pub(super) struct OpenEvidence {
    line_number: u64,
    document_count: u64,
    verifier: EvidenceVerifier,
}

impl OpenEvidence {
    pub fn into_verdict(self) -> Verdict {
        let Self { line_number, document_count, verifier } = self;
        let result = verifier.finish_verification();
        let fact = result.as_ref().ok().map(|evidence| ProvedFact::BrokenEnclave {
            node_id: evidence.node_id,
            kind: evidence.kind,
            epoch: evidence.epoch,
        });
        Verdict {
            line_number,
            document_count,
            result: result.map(|_| None).map_err(Into::into),
            fact,
        }
    }
}

impl FileVerifier {
    /// No other document may be open. Returns the verdict unless headers are missing.
    pub(super) fn start_evidence(
        &mut self,
        line_number: u64,
        verifier: EvidenceVerifier,
    ) -> Option<Verdict> {
        self.open_evidence = Some(OpenEvidence { line_number, document_count: 1, verifier });
        self.take_complete_evidence()
    }

    pub(super) fn push_headers(&mut self, headers: &[Header]) -> anyhow::Result<Option<Verdict>> {
        let error =
            || anyhow!("no evidence that lacks linking headers directly precedes `headers`");
        let open = self.open_evidence.as_mut().ok_or_else(error)?;
        open.verifier.push_headers(headers)?;
        open.document_count += 1;
        Ok(self.take_complete_evidence())
    }

    fn take_complete_evidence(&mut self) -> Option<Verdict> {
        let is_complete = |open: &mut OpenEvidence| open.verifier.find_missing_heights().is_none();
        self.open_evidence.take_if(is_complete).map(OpenEvidence::into_verdict)
    }
}
