//! The `Append` method.
//!
//! The response stream also drives the request stream. A client that stops reading responses
//! therefore stops being read, which bounds the memory of its call.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use nuvale_api::encode_hashes;
use nuvale_api::proto::{self, AppendRequest, AppendResponse, Appended, Freshness};
use nuvale_flow::{Answers, CallId, Outcome, Refusal, RefusalReason};
use nuvale_types::encoding::encode;
use nuvale_types::merkle::SubtreeSource;
use nuvale_types::{ClientRole, Submission, VerifiedCertificate};
use tokio::sync::mpsc;
use tonic::Status;

use super::call::Call;
use crate::ingress::Ingress;

/// How long a new call waits for the node to reach the client's size.
const START_WAIT_MS: u32 = 200;

type Requests = BoxStream<'static, Result<AppendRequest, Status>>;

struct AppendCall {
    call: Call,
    ingress: Arc<Ingress>,
    call_id: CallId,
    /// `None` once the client has finished sending.
    requests: Option<Requests>,
    /// False while submissions wait for capacity.
    may_read: bool,
    unanswered_count: usize,
    answers: mpsc::UnboundedReceiver<Answers>,
    /// The size of the client's frontier.
    proven_size: u64,
    /// The call then fails instead of reading the archive, and the client starts another.
    accepts_empty_frontier: bool,
}

impl Drop for AppendCall {
    fn drop(&mut self) {
        self.ingress.close_call(self.call_id);
    }
}

/// The content of the next response.
#[derive(Default)]
struct Content {
    certificate: Option<VerifiedCertificate>,
    appended: Vec<(u64, Range<u64>)>,
    refusals: Vec<proto::Refusal>,
    group_interval_us: u32,
}

fn convert_refusal(submission_index: u64, refusal: Refusal) -> proto::Refusal {
    let reason = match refusal.reason {
        RefusalReason::Invalid => proto::RefusalReason::Invalid,
        RefusalReason::SequenceUsed => proto::RefusalReason::SequenceUsed,
        RefusalReason::OutOfOrder => proto::RefusalReason::OutOfOrder,
        RefusalReason::Overloaded => proto::RefusalReason::Overloaded,
        RefusalReason::Retry => proto::RefusalReason::Retry,
        RefusalReason::TooManyStreams => proto::RefusalReason::TooManyStreams,
    };
    let retry_after_ms = refusal.retry_after.as_millis() as u32;
    proto::Refusal {
        submission_index,
        reason: reason.into(),
        retry_after_ms,
        detail: refusal.detail,
    }
}

pub async fn start_append(
    call: Call,
    ingress: Arc<Ingress>,
    mut requests: Requests,
) -> Result<BoxStream<'static, Result<AppendResponse, Status>>, Status> {
    let ClientRole::Member(member_id) = call.role else {
        return Err(Status::permission_denied("only a member may append"));
    };
    let first = requests.try_next().await?.unwrap_or_default();
    let start =
        first.start.ok_or_else(|| Status::invalid_argument("the first request lacks start"))?;
    let ledger_id = call.served.membership.get_committee().ledger_id();
    if start.ledger_id != ledger_id.0[..] {
        return Err(Status::invalid_argument(format!(
            "this node serves ledger {ledger_id}, and the request is for another"
        )));
    }
    let proto::AppendStart { known_size, accepts_empty_frontier, .. } = start;
    call.wait_for_size(Freshness { known_size, min_size: 0, wait_ms: START_WAIT_MS }).await?;
    let read_frontier = call.read_for_append(move |reader| {
        if accepts_empty_frontier && !reader.can_extend_locally(known_size)? {
            return Ok(Vec::new());
        }
        reader.get_range_hashes(0..known_size)
    });
    let frontier = read_frontier.await?;
    let proven_size = if frontier.is_empty() { 0 } else { known_size };

    let (call_id, answers) = ingress.open_call(member_id);
    let mut append_call = AppendCall {
        call,
        ingress,
        call_id,
        requests: Some(requests),
        may_read: true,
        unanswered_count: 0,
        answers,
        proven_size,
        accepts_empty_frontier,
    };
    append_call.receive_submissions(first.submissions)?;
    let first_response = AppendResponse { hashes: encode_hashes(&frontier), ..Default::default() };
    let responses = futures::stream::try_unfold(append_call, async |mut append_call| {
        Ok(append_call.wait_for_response().await?.map(|response| (response, append_call)))
    });
    Ok(futures::stream::iter([Ok(first_response)]).chain(responses).boxed())
}

impl AppendCall {
    /// Returns `None` when the client has finished and has every answer.
    async fn wait_for_response(&mut self) -> Result<Option<AppendResponse>, Status> {
        let mut content = Content::default();
        loop {
            while let Ok(answers) = self.answers.try_recv() {
                self.collect_answers(answers, &mut content);
            }
            if !content.appended.is_empty() || !content.refusals.is_empty() {
                return self.build_response(content).await.map(Some);
            }
            if self.requests.is_none() && self.unanswered_count == 0 {
                return Ok(None);
            }
            tokio::select! {
                biased;
                Some(answers) = self.answers.recv() => self.collect_answers(answers, &mut content),
                Some(request) = async { Some(self.requests.as_mut()?.try_next().await) }, if self.may_read => match request? {
                    Some(request) => self.receive_submissions(request.submissions)?,
                    None => self.requests = None,
                },
            }
        }
    }

    fn receive_submissions(&mut self, submissions: Vec<Bytes>) -> Result<(), Status> {
        self.call.check_role()?;
        self.unanswered_count += submissions.len();
        let submissions = submissions.into_iter().map(Submission::decode).collect();
        self.may_read = self.ingress.handle_request(self.call_id, submissions);
        Ok(())
    }

    fn collect_answers(&mut self, answers: Answers, content: &mut Content) {
        content.group_interval_us = answers.group_interval.as_micros() as u32;
        self.may_read |= answers.may_read;
        self.unanswered_count -= answers.by_submission.len();
        for (submission_index, outcome) in answers.by_submission {
            let proven_size =
                content.appended.last().map_or(self.proven_size, |(_, positions)| positions.end);
            let refusal = match outcome {
                Outcome::Appended(positions) if positions.start >= proven_size => {
                    content.appended.push((submission_index, positions));
                    content.certificate.clone_from(&answers.certificate);
                    continue;
                }
                // The call sent this submission twice, and the proof can cover it once.
                Outcome::Appended(_) => RefusalReason::SequenceUsed.into(),
                Outcome::Refused(refusal) => refusal,
            };
            if refusal.reason == RefusalReason::Overloaded {
                self.ingress.count_overload_refusal();
            }
            content.refusals.push(convert_refusal(submission_index, refusal));
        }
    }

    async fn build_response(&mut self, content: Content) -> Result<AppendResponse, Status> {
        let Content { certificate, appended, refusals, group_interval_us } = content;
        let mut response = AppendResponse { refusals, group_interval_us, ..Default::default() };
        if let Some(certificate) = certificate {
            let sizes = self.proven_size..certificate.checkpoint().size;
            self.proven_size = sizes.end;
            let runs: Vec<_> = appended.iter().map(|(_, positions)| positions.clone()).collect();
            let is_local = self.accepts_empty_frontier && sizes.start > 0;
            let proof = self
                .call
                .read_for_append(move |reader| {
                    let reader = if is_local { reader.without_archive() } else { reader };
                    reader.prove_range(sizes.clone(), runs.iter().cloned())
                })
                .await?;
            response.hashes = encode_hashes(&proof.hashes);
            response.certificate = encode(&*certificate).into();
            let to_message = |(submission_index, positions): (u64, Range<u64>)| Appended {
                submission_index,
                first_position: positions.start,
            };
            response.appended = appended.into_iter().map(to_message).collect();
        }
        Ok(response)
    }
}
