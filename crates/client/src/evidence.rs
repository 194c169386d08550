//! P5: reads the nodes' evidence, and the linking headers that it omits.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use nuvale_api::proto;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Epoch, Evidence, EvidenceVerifier, Header, Height, VerifiedEvidence};
use serde::Serialize;

use crate::client::Node;
use crate::{Client, Error, NodeError, format_evidence_line, format_line};

/// Yields the lines of one proof, which [`crate::verify_lines`] checks. It holds one line at a time.
pub struct EvidenceReader<'client> {
    client: &'client Client,
    verifier: EvidenceVerifier,
    has_started: bool,
}

#[derive(Serialize)]
struct HeaderLine {
    headers: Vec<Header>,
}

impl EvidenceReader<'_> {
    /// Returns the evidence first, and then each page of its omitted headers. A line ends with `\n`.
    pub async fn read_line(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let mut line = Vec::new();
        let result = if !std::mem::replace(&mut self.has_started, true) {
            let epochs = self.client.cluster().get_epochs();
            format_evidence_line(&mut line, self.verifier.evidence(), &epochs)
        } else if let Some(headers) = self.client.read_missing_headers(&mut self.verifier).await? {
            format_line(&mut line, &HeaderLine { headers })
        } else {
            return Ok(None);
        };
        result.expect("evidence and headers have a JSON form");
        Ok(Some(line))
    }
}

impl Client {
    /// Returns the verified evidence of the pinned node, or else of a quorum of nodes, since a
    /// faulty node may hide what it holds. Omitted headers are read and verified, and not kept: use
    /// [`Client::read_evidence_lines`] for a proof that verifies offline.
    pub async fn get_evidence(&self) -> Result<Vec<VerifiedEvidence>, Error> {
        self.stream_evidence().await?.try_collect().await
    }

    /// Like [`Client::get_evidence`], with the proofs that omit no header first. Unreadable headers
    /// fail only their own item, so a signer cannot withhold other proofs by its choice of a pair.
    pub async fn stream_evidence(
        &self,
    ) -> Result<impl Stream<Item = Result<VerifiedEvidence, Error>>, Error> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let lists = self.ask_quorum(Node::get_evidence, |_| false).await?;
        let max_faulty = self.count_possible_liars(lists.len());
        for (list_index, list) in lists.into_iter().enumerate() {
            for verifier in list {
                let Evidence { node_id, epoch, kind, .. } = *verifier.evidence();
                let group = groups.entry((node_id, kind, epoch)).or_default();
                if group.last().is_none_or(|(index, _)| *index != list_index) {
                    group.push((list_index, verifier));
                }
            }
        }
        let (mut complete, mut distant_groups) = (Vec::new(), Vec::new());
        for group in groups.into_values() {
            let candidates: Vec<_> = group.into_iter().map(|(_, verifier)| verifier).collect();
            let previous_count = complete.len();
            complete.extend(candidates.iter().flat_map(|it| it.clone().finish_verification()));
            if complete.len() == previous_count {
                distant_groups.push(candidates);
            }
        }
        complete.sort_by_cached_key(|proof| (proof.node_id, encode(&**proof)));
        complete.dedup();
        let link_group = move |candidates: Vec<_>| async move {
            let is_attested = candidates.len() > max_faulty;
            self.link_shortest_evidence(candidates, is_attested).await.transpose()
        };
        Ok(stream::iter(complete)
            .map(Ok)
            .chain(stream::iter(distant_groups).filter_map(link_group)))
    }

    /// Takes a result of [`Client::get_evidence`].
    pub fn read_evidence_lines(&self, evidence: &VerifiedEvidence) -> EvidenceReader<'_> {
        EvidenceReader {
            client: self,
            verifier: evidence.restart_verification(),
            has_started: false,
        }
    }

    /// Auditors and operators only. Gives the evidence, which must omit no header, to the pinned node, or
    /// else to a quorum.
    pub async fn submit_evidence(&self, evidence: &Evidence) -> Result<(), Error> {
        let request = &proto::SubmitEvidenceRequest { evidence: encode(evidence).into() };
        let submit =
            |mut node: Node| async move { Ok(node.rpc.submit_evidence(request.clone()).await?) };
        self.ask_quorum(submit, |_| false).await.map(drop)
    }

    /// Of the answers of [`Client::ask_quorum`]. A pinned node's single answer is followed up in any case.
    fn count_possible_liars(&self, answer_count: usize) -> usize {
        self.cluster().get_committee().quorums().max_faulty.min(answer_count - 1)
    }

    /// A faulty node can pair any two votes of an honest one, and only their last linking header refutes
    /// that. So the headers are read only for a pair that an honest node's log confirms. With `is_attested`,
    /// an honest node has listed one of `candidates`, so the lack of a confirmation is an error.
    async fn link_shortest_evidence(
        &self,
        mut candidates: Vec<EvidenceVerifier>,
        is_attested: bool,
    ) -> Result<Option<VerifiedEvidence>, Error> {
        candidates.sort_by_key(|verifier| verifier.evidence().get_distance());
        candidates.dedup_by(|left, right| left.evidence() == right.evidence());
        for verifier in &candidates {
            let answers = self.ask_quorum(|node| node.check_with_log(verifier), |_| false).await?;
            let confirmed_count = answers.iter().filter(|is_confirmed| **is_confirmed).count();
            if confirmed_count > self.count_possible_liars(answers.len()) {
                return self.link_evidence(verifier.clone()).await.map(Some);
            }
        }
        let mut result = Ok(None);
        for verifier in candidates.into_iter().filter(|_| is_attested) {
            result = self.link_evidence(verifier).await.map(Some);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn link_evidence(
        &self,
        mut verifier: EvidenceVerifier,
    ) -> Result<VerifiedEvidence, Error> {
        while self.read_missing_headers(&mut verifier).await?.is_some() {}
        Ok(verifier.finish_verification().expect("the last page has completed the proof"))
    }

    /// Pushes one page to `verifier` and returns it, unless no header is missing.
    async fn read_missing_headers(
        &self,
        verifier: &mut EvidenceVerifier,
    ) -> Result<Option<Vec<Header>>, Error> {
        let Some(heights) = &verifier.find_missing_heights() else { return Ok(None) };
        let previous = &*verifier;
        let read_page = |mut node: Node| async move {
            let headers = node.read_headers(previous.evidence().epoch, heights.clone()).await?;
            if headers.is_empty() {
                let height = heights.end();
                return Err(NodeError::Unavailable(format!(
                    "it lacks the header at height {height}"
                )));
            }
            let mut advanced = previous.clone();
            advanced.push_headers(&headers)?;
            if advanced.find_missing_heights().is_none() {
                advanced.clone().finish_verification()?;
            }
            Ok((advanced, headers))
        };
        let (advanced, headers) = self.retry(read_page).await?;
        *verifier = advanced;
        Ok(Some(headers))
    }
}

impl Node {
    /// Each result is valid evidence, unless it omits headers.
    async fn get_evidence(mut self) -> Result<Vec<EvidenceVerifier>, NodeError> {
        let request = proto::GetEvidenceRequest { accepts_omitted_headers: true };
        let response = self.rpc.get_evidence(request).await?.into_inner();
        let cluster = self.client.cluster();
        let mut verifiers = Vec::new();
        for encoded in response.evidence {
            let evidence: Evidence = decode(&encoded)?;
            if cluster.get_epochs().get_committee(evidence.epoch).is_err() {
                self.clone().fetch_epochs_including(evidence.epoch).await?;
            }
            let committee = cluster.get_epochs().get_committee(evidence.epoch)?.clone();
            let verifier = evidence.start_verification(&committee)?;
            if verifier.find_missing_heights().is_none() {
                verifier.clone().finish_verification()?;
            }
            verifiers.push(verifier);
        }
        Ok(verifiers)
    }

    /// Whether the node's headers at both ends of the missing heights show a fork.
    async fn check_with_log(mut self, verifier: &EvidenceVerifier) -> Result<bool, NodeError> {
        let heights = verifier.find_missing_heights().expect("the evidence omits headers");
        let mut headers = Vec::new();
        for &height in [heights.start(), heights.end()] {
            headers
                .extend(self.read_headers(verifier.evidence().epoch, height..=height).await?.pop());
        }
        let [lowest, highest] = &headers[..] else { return Ok(false) };
        Ok(verifier.clone().finish_with_log(lowest, highest).is_ok())
    }

    async fn read_headers(
        &mut self,
        epoch: Epoch,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Header>, NodeError> {
        let (min_height, max_height) = (heights.start().0, heights.end().0);
        let request = proto::ReadHeadersRequest { epoch: epoch.0, min_height, max_height };
        Ok(decode(&self.rpc.read_headers(request).await?.into_inner().headers)?)
    }
}
