//! The gRPC methods of a mock node, distorted by its behavior.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use nuvale_api::encode_hashes;
use nuvale_api::proto::ledger_server::Ledger;
use nuvale_api::proto::*;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::fixtures::derive_host_key;
use nuvale_types::merkle::{SubtreeSource, prove_consistency, prove_inclusion};
use nuvale_types::{Block, BlockTime, Cutoff, Submission};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::{Request, Response, Status, Streaming};

use super::{Behavior, MockLedger, MockNode};

type Answer<T> = Result<Response<T>, Status>;

/// The service needs a local type that is cheap to clone.
#[derive(Clone)]
pub struct MockService(pub Arc<MockNode>);

impl MockService {
    fn get_behavior(&self) -> Behavior {
        self.0.behavior.lock().clone()
    }

    fn get_ledger(&self) -> Result<Arc<Mutex<MockLedger>>, Status> {
        match self.get_behavior() {
            Behavior::Recovering => Err(Status::unavailable("the node is recovering")),
            Behavior::Serve(ledger)
            | Behavior::ServeWithOmissions(ledger)
            | Behavior::ServeWithoutCommits(ledger)
            | Behavior::AwaitCommit(ledger) => Ok(ledger),
            _ => Ok(self.0.ledger.clone()),
        }
    }

    fn has_omissions(&self) -> bool {
        matches!(self.get_behavior(), Behavior::ServeWithOmissions(_))
    }

    fn limit_page_length(&self, max_count: &mut u64) {
        if matches!(self.get_behavior(), Behavior::ShortenPages) && *max_count > 1 {
            *max_count = 1;
            self.0.short_page_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn pass_read_barrier(&self, is_requested: bool) -> Result<(), Status> {
        self.0.barrier_count.fetch_add(is_requested.into(), Ordering::Relaxed);
        match self.get_behavior() {
            Behavior::AwaitCommit(_) if is_requested => {
                Err(Status::unavailable("the node has uncommitted blocks"))
            }
            _ => Ok(()),
        }
    }

    async fn wait_for_size(&self, freshness: Option<Freshness>) -> Result<(), Status> {
        let Freshness { known_size, min_size, wait_ms } = freshness.unwrap();
        let deadline = Instant::now() + Duration::from_millis(wait_ms.into());
        let ledger = match self.get_behavior() {
            Behavior::AwaitCommit(prefix) => prefix,
            _ => self.0.ledger.clone(),
        };
        while ledger.lock().get_size() < known_size.max(min_size) {
            if Instant::now() > deadline {
                return Err(Status::unavailable("the node is behind min_size"));
            }
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// `frontier_size` is that of the call.
    async fn answer_submission(
        &self,
        submission: Submission,
        submission_index: u64,
        frontier_size: &mut u64,
    ) -> Result<AppendResponse, Status> {
        self.0.submission_count.fetch_add(1, Ordering::Relaxed);
        let (behavior, ledger) = (self.get_behavior(), self.get_ledger()?);
        if let Behavior::DelayReceipts(delay) = behavior {
            sleep(delay).await;
        }
        let mut ledger = ledger.lock();
        let result = match behavior {
            // The faulty voters of an ended epoch are no quorum.
            Behavior::ServeWithoutCommits(_)
            | Behavior::ServeWithOmissions(_)
            | Behavior::IgnoreSubmissions => {
                return Ok(AppendResponse::default());
            }
            Behavior::CommitAndRefuse => {
                ledger.commit_submission(&submission).and(Err(RefusalReason::KeyConflict))
            }
            Behavior::Refuse(reason) => Err(reason),
            Behavior::RefuseInadmissibleEntries
                if submission
                    .iter_payloads()
                    .any(|it| ledger.get_committee().check_admission(it).is_err()) =>
            {
                Err(nuvale_api::proto::RefusalReason::Invalid)
            }
            _ => ledger.commit_submission(&submission),
        };
        let mut response = AppendResponse::default();
        match (result, &behavior) {
            (_, Behavior::WithholdReceipts) => {}
            (_, Behavior::CrashAfterCommit) => return Err(Status::unavailable("the node crashed")),
            (Ok(position), _) => {
                let error = u64::from(matches!(behavior, Behavior::Corrupt));
                response.certificate = ledger.encode_certificate();
                response
                    .appended
                    .push(Appended { submission_index, first_position: position ^ error });
                let run = (position, submission.entry_count());
                response.hashes = ledger.prove_runs(*frontier_size, [run]);
                *frontier_size = ledger.get_size();
            }
            (Err(reason), _) => response.refusals.push(Refusal {
                submission_index,
                reason: reason.into(),
                retry_after_ms: 1,
                detail: String::new(),
            }),
        }
        Ok(response)
    }
}

fn refuse_role<T>() -> Answer<T> {
    Err(Status::permission_denied("the key's role does not allow the request"))
}

#[tonic::async_trait]
impl Ledger for MockService {
    type AppendStream = BoxStream<'static, Result<AppendResponse, Status>>;

    async fn append(
        &self,
        request: Request<Streaming<AppendRequest>>,
    ) -> Answer<Self::AppendStream> {
        self.0.append_call_count.fetch_add(1, Ordering::Relaxed);
        let mut requests = request.into_inner();
        let start = requests.message().await?.and_then(|request| request.start);
        let known_size = start.ok_or_else(|| Status::invalid_argument("no start"))?.known_size;
        let frontier = self.get_ledger()?.lock().tree.get_range_hashes(0..known_size);
        let hashes =
            encode_hashes(&frontier.map_err(|_| Status::unavailable("the node is behind"))?);
        let first_response = AppendResponse { hashes, ..AppendResponse::default() };

        let state = (self.clone(), requests, 0, known_size);
        let responses =
            futures::stream::unfold(state, async |(node, mut requests, index, mut size)| {
                let encoded = requests.message().await.ok()??.submissions.remove(0);
                let submission = Submission::decode(encoded).unwrap();
                let response = node.answer_submission(submission, index, &mut size).await;
                Some((response, (node, requests, index + 1, size)))
            });
        Ok(Response::new(tokio_stream::once(Ok(first_response)).chain(responses).boxed()))
    }

    async fn read(&self, mut request: Request<ReadRequest>) -> Answer<ReadResponse> {
        self.limit_page_length(&mut request.get_mut().max_count);
        self.wait_for_size(request.get_ref().freshness).await?;
        self.pass_read_barrier(request.get_ref().awaits_validated_blocks)?;
        if let Behavior::ServeShortestPrefix(prefixes) = self.get_behavior() {
            sleep(Duration::from_millis(100)).await;
            let Freshness { known_size, min_size, .. } = request.get_ref().freshness.unwrap();
            let prefix = &prefixes[known_size.max(min_size) as usize];
            return Ok(Response::new(prefix.read(request.into_inner())));
        }
        let ReadRequest { from_position, omits_entries, .. } = *request.get_ref();
        let mut response = self.get_ledger()?.lock().read(request.into_inner());
        self.0.leaf_count.fetch_add(response.leaves.len(), Ordering::Relaxed);
        if let Behavior::Corrupt = self.get_behavior()
            && let Some(Leaf { content: Some(leaf::Content::Entry(entry)) }) =
                response.leaves.last_mut()
        {
            entry.payload = "forged".into();
        }
        let behavior = self.get_behavior();
        for (position, leaf) in (from_position..=u64::MAX).zip(&mut response.leaves) {
            if matches!(behavior, Behavior::HideContent)
                || position == 0 && self.has_omissions()
                || matches!(&behavior, Behavior::HidePositions(all)
                    | Behavior::HidePositionsWithoutArchive(all)
                    | Behavior::HidePositionsWithDelay(all, _) if all.contains(&position))
            {
                let ledger = self.0.ledger.lock();
                let hashes = ledger.tree.get_range_hashes(position..position + 1).unwrap();
                leaf.content = Some(leaf::Content::LeafHash(encode_hashes(&hashes)));
            }
            match &leaf.content {
                Some(leaf::Content::Entry(entry)) if omits_entries => {
                    let entry = nuvale_types::Entry::try_from(entry.clone()).unwrap();
                    let hash = encode_hashes(&[entry.compute_leaf_hash()]);
                    leaf.content = Some(leaf::Content::OmittedEntryHash(hash));
                }
                Some(leaf::Content::Entry(entry)) => {
                    self.0.payload_bytes.fetch_add(entry.payload.len(), Ordering::Relaxed);
                }
                _ => {}
            }
        }
        if let Behavior::OmitConsistencyProofs = self.get_behavior() {
            response.prefix.as_mut().unwrap().consistency_proof.clear();
        }
        Ok(Response::new(response))
    }

    async fn read_stream(&self, request: Request<ReadStreamRequest>) -> Answer<ReadStreamResponse> {
        let mut request = request.into_inner();
        self.0.queried_sequences.lock().extend(request.from_sequence);
        self.pass_read_barrier(request.awaits_validated_blocks)?;
        match self.get_behavior() {
            Behavior::HidePositionsWithoutArchive(_) => {
                return Err(Status::unavailable("the archive is unreachable"));
            }
            Behavior::HidePositionsWithDelay(_, delay) => sleep(delay).await,
            Behavior::ClaimLength(next_sequence) if request.from_sequence.is_none() => {
                let head = Some(nuvale_api::proto::StreamHead {
                    next_sequence,
                    last_leaf_hash: vec![0; 32].into(),
                });
                return Ok(Response::new(ReadStreamResponse { head, ..Default::default() }));
            }
            Behavior::HangUntilReconnect(count)
                if request.awaits_validated_blocks
                    && self.0.grpc_connection_count.load(Ordering::Relaxed) <= count =>
            {
                std::future::pending().await
            }
            _ => {}
        }
        self.limit_page_length(&mut request.max_count);
        request.with_earliest_certificates &=
            !matches!(self.get_behavior(), Behavior::PostdateReceipts);
        if let Behavior::HideStreams = self.get_behavior() {
            request.max_count = 0;
        }
        if let Behavior::ShortenAndOmitPages = self.get_behavior() {
            let page_index = self.0.short_page_count.fetch_add(1, Ordering::Relaxed);
            request.max_count = u64::from(page_index % 8 != 7);
        }
        if let Behavior::SendAncestorHeaders(headers) = self.get_behavior() {
            let ledger = self.get_ledger()?;
            return Ok(Response::new(ledger.lock().read_stream_with_ancestors(request, &headers)));
        }
        if let Behavior::ShortenAndPostdatePages(max_count) = self.get_behavior()
            && request.max_count > max_count
        {
            self.0.short_page_count.fetch_add(1, Ordering::Relaxed);
            (request.max_count, request.with_earliest_certificates) = (max_count, true);
            let mut response = self.get_ledger()?.lock().read_stream(request);
            response.groups.pop();
            return Ok(Response::new(response));
        }
        Ok(Response::new(self.get_ledger()?.lock().read_stream(request)))
    }

    /// Every block has the time 0. A corrupt node omits the last leaf.
    async fn select_entries(
        &self,
        request: Request<SelectEntriesRequest>,
    ) -> Answer<SelectEntriesResponse> {
        let request = request.into_inner();
        self.wait_for_size(request.freshness).await?;
        let behavior = self.get_behavior();
        if let Some(&first) = request.own_positions.first() {
            let ledger = self.get_ledger()?;
            ledger.lock().own_entry_read_count += 1;
            if matches!(behavior, Behavior::LackEntriesBelow(position) if first < position) {
                return Err(Status::unavailable("the archive is unreachable"));
            }
            return Ok(Response::new(ledger.lock().read_own_entries(request)));
        }
        let is_selected = |position, is_match: bool| {
            is_match != matches!(&behavior, Behavior::InvertSelection(it) if it.contains(&position))
                && !(position == 0 && self.has_omissions())
        };
        Ok(Response::new(self.get_ledger()?.lock().select_entries(request, is_selected)))
    }

    async fn get_entry_counts(
        &self,
        request: Request<GetEntryCountsRequest>,
    ) -> Answer<GetEntryCountsResponse> {
        let behavior = self.get_behavior();
        let is_selected = |position, is_match: bool| {
            is_match != matches!(&behavior, Behavior::InvertSelection(it) if it.contains(&position))
        };
        Ok(Response::new(self.get_ledger()?.lock().sign_entry_counts(
            request.into_inner(),
            self.0.id,
            is_selected,
        )))
    }

    async fn look_up_keys(
        &self,
        request: Request<LookUpKeysRequest>,
    ) -> Answer<LookUpKeysResponse> {
        self.0.key_lookup_count.fetch_add(1, Ordering::Relaxed);
        if let Behavior::WithholdKeyAnswers = self.get_behavior() {
            std::future::pending::<()>().await;
        }
        let (request, behavior) = (request.into_inner(), self.get_behavior());
        let ledger = self.get_ledger()?;
        if ledger.lock().get_size() < request.min_size {
            return Err(Status::unavailable("the node is behind min_size"));
        }
        Ok(Response::new(ledger.lock().look_up_keys(request, &behavior)))
    }

    async fn find_keys(&self, request: Request<FindKeysRequest>) -> Answer<FindKeysResponse> {
        if let Behavior::WithholdKeyAnswers = self.get_behavior() {
            std::future::pending::<()>().await;
        }
        let mut request = request.into_inner();
        request.is_length_exact |= matches!(self.get_behavior(), Behavior::OutdateKeys);
        self.0.key_lookup_count.fetch_add(1, Ordering::Relaxed);
        let mut turn_request_id = self.0.turn_request_id.lock();
        *turn_request_id = request.turn_request_id.or(*turn_request_id);
        let mut response = self.get_ledger()?.lock().find_keys(request);
        response.turn_request_id =
            turn_request_id.filter(|_| !matches!(self.get_behavior(), Behavior::HideKeys));
        response.matches.retain(|_| {
            !matches!(self.get_behavior(), Behavior::HideKeys) && !self.has_omissions()
        });
        Ok(Response::new(response))
    }

    async fn find_positions(
        &self,
        request: Request<FindPositionsRequest>,
    ) -> Answer<FindPositionsResponse> {
        let size = request.get_ref().freshness.unwrap().min_size;
        let end = size - u64::from(matches!(self.get_behavior(), Behavior::Corrupt));
        Ok(Response::new(FindPositionsResponse {
            ranges: vec![PositionRange { start: 0, end }],
            is_complete: false,
        }))
    }

    async fn get_block_times(
        &self,
        _: Request<GetBlockTimesRequest>,
    ) -> Answer<GetBlockTimesResponse> {
        let timestamp_ms =
            (matches!(self.get_behavior(), Behavior::Corrupt) || self.has_omissions()).into();
        let blocks = vec![BlockSpan { end_position: u64::MAX, timestamp_ms }];
        Ok(Response::new(GetBlockTimesResponse { blocks }))
    }

    async fn list_prepared_headers(
        &self,
        request: Request<ListPreparedHeadersRequest>,
    ) -> Answer<ListPreparedHeadersResponse> {
        let header = self.get_ledger()?.lock().find_header(request.get_ref().height);
        let headers = header.iter().map(|header| encode(header).into()).collect();
        Ok(Response::new(ListPreparedHeadersResponse { headers }))
    }

    /// Every leaf is before the cutoff. A corrupt node signs an earlier size.
    async fn get_cutoff(&self, request: Request<GetCutoffRequest>) -> Answer<GetCutoffResponse> {
        let state = self.get_ledger()?.lock().chain.state.clone();
        let (committee, mut checkpoint) = (state.committee(), state.tip().checkpoint);
        checkpoint.size -= u64::from(matches!(self.get_behavior(), Behavior::Corrupt));
        let time = BlockTime::from_timestamp_ms(request.get_ref().time_ms);
        let message = Cutoff { time, checkpoint }.encode_signed_bytes(committee);
        Ok(Response::new(GetCutoffResponse {
            epoch: committee.epoch().0,
            checkpoint: encode(&checkpoint).into(),
            signature: encode(&derive_host_key(self.0.id).sign(&message)).into(),
        }))
    }

    async fn list_streams(&self, _: Request<ListStreamsRequest>) -> Answer<ListStreamsResponse> {
        let ledger = self.get_ledger()?;
        let stream_ids = match self.get_behavior() {
            Behavior::Corrupt => (100..200).collect(),
            _ => ledger.lock().iter_entries().map(|(_, entry)| entry.stream_id).collect(),
        };
        Ok(Response::new(ListStreamsResponse { stream_ids }))
    }

    async fn get_consistency_proof(
        &self,
        request: Request<GetConsistencyProofRequest>,
    ) -> Answer<GetProofResponse> {
        let GetConsistencyProofRequest { old_size, new_size } = request.into_inner();
        let proof = prove_consistency(&self.get_ledger()?.lock().tree, old_size, new_size);
        let hashes = encode_hashes(&proof.map_err(|_| Status::unavailable("the node is behind"))?);
        Ok(Response::new(GetProofResponse { hashes, ..GetProofResponse::default() }))
    }

    async fn get_inclusion_proof(
        &self,
        request: Request<GetInclusionProofRequest>,
    ) -> Answer<GetProofResponse> {
        let GetInclusionProofRequest { position, size } = request.into_inner();
        let ledger = self.get_ledger()?;
        let tree = &ledger.lock().tree;
        let proof = prove_inclusion(tree, position, size);
        let hashes = encode_hashes(&proof.map_err(|_| Status::unavailable("the node is behind"))?);
        let leaf_hash = encode_hashes(&tree.get_range_hashes(position..position + 1).unwrap());
        Ok(Response::new(GetProofResponse { hashes, leaf_hash }))
    }

    async fn get_epoch_proofs(
        &self,
        request: Request<GetEpochProofsRequest>,
    ) -> Answer<GetEpochProofsResponse> {
        let epochs = self.get_ledger()?.lock().chain.state.epochs().clone();
        let next_proof = epochs.proofs().get(request.get_ref().known_epoch as usize);
        let proofs = next_proof.map(|proof| encode(proof).into()).into_iter().collect();
        Ok(Response::new(GetEpochProofsResponse {
            proofs,
            time_ms: Some(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64),
        }))
    }

    async fn get_evidence(&self, _: Request<GetEvidenceRequest>) -> Answer<GetEvidenceResponse> {
        if let Behavior::IgnoreEvidenceRequests = self.get_behavior() {
            std::future::pending::<()>().await;
        }
        let is_corrupt = matches!(self.get_behavior(), Behavior::Corrupt);
        let mut evidence: Vec<_> = is_corrupt.then(|| "forged".into()).into_iter().collect();
        if let Behavior::ListEvidence(listed) = self.get_behavior() {
            evidence.push(encode(&listed).into());
        }
        Ok(Response::new(GetEvidenceResponse { evidence }))
    }

    /// Returns one header per page.
    async fn read_headers(
        &self,
        request: Request<ReadHeadersRequest>,
    ) -> Answer<ReadHeadersResponse> {
        let ReadHeadersRequest { epoch, max_height: from_height, .. } = request.into_inner();
        let request =
            ReadBlocksRequest { epoch, from_height, max_block_count: 1, ..Default::default() };
        let page = self.get_ledger()?.lock().read_blocks(request);
        let find_header = |full: &FullBlock| decode::<Block>(&full.block).unwrap().header;
        let headers = Vec::from_iter(page.blocks.first().map(find_header));
        Ok(Response::new(ReadHeadersResponse { headers: encode(&headers).into() }))
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Answer<GetStatusResponse> {
        let delay = *self.0.status_delay.lock();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        match self.get_behavior() {
            _ if !request.get_ref().awaits_commit => {}
            Behavior::CommitOnRequest => self.0.ledger.lock().commit_recent_block(),
            Behavior::ServeWithoutCommits(_) => {
                return Err(Status::unavailable("the node has committed no block"));
            }
            _ => {}
        }
        let nonce = request.get_ref().commit_nonce[..].try_into().ok().map(nuvale_types::Digest);
        let commit_proof = match (nonce, self.get_behavior()) {
            (Some(nonce), Behavior::CommitOnRequest) => self.0.ledger.lock().commit_nonce(nonce),
            (Some(_), Behavior::ReplayCommitProof(proof)) => proof,
            _ => Default::default(),
        };
        let is_ready = !matches!(self.get_behavior(), Behavior::Recovering);
        let cause = if is_ready { "" } else { "the node is recovering" }.to_owned();
        let ledger = self.0.ledger.lock();
        let (epoch, committed_size) = (ledger.get_committee().epoch().0, ledger.get_size());
        Ok(Response::new(GetStatusResponse {
            epoch,
            committed_size,
            is_ready,
            cause,
            commit_proof,
            ..Default::default()
        }))
    }

    async fn read_blocks(&self, request: Request<ReadBlocksRequest>) -> Answer<ReadBlocksResponse> {
        let mut request = request.into_inner();
        let behavior = self.get_behavior();
        request.from_height +=
            u64::from(matches!(behavior, Behavior::OmitBlock) && request.from_height == 2);
        match behavior {
            Behavior::RepeatFirstBlock => (request.from_height, request.max_block_count) = (1, 1),
            Behavior::TrickleBlocks => {
                request.max_block_count = 1;
                self.0.short_page_count.fetch_add(1, Ordering::Relaxed);
                sleep(Duration::from_millis(100)).await;
            }
            _ => {}
        }
        let mut response = self.get_ledger()?.lock().read_blocks(request);
        if let Behavior::Corrupt = behavior {
            let batches = response.blocks.iter_mut().flat_map(|block| &mut block.batches);
            batches.for_each(|batch| *batch = batch.slice(1..));
        }
        Ok(Response::new(response))
    }

    async fn submit_evidence(
        &self,
        _: Request<SubmitEvidenceRequest>,
    ) -> Answer<SubmitEvidenceResponse> {
        refuse_role()
    }

    async fn change_configuration(
        &self,
        _: Request<ChangeConfigurationRequest>,
    ) -> Answer<ChangeConfigurationResponse> {
        refuse_role()
    }

    async fn challenge_history(
        &self,
        _: Request<ChallengeHistoryRequest>,
    ) -> Answer<ChallengeHistoryResponse> {
        refuse_role()
    }

    async fn set_fault(&self, _: Request<SetFaultRequest>) -> Answer<SetFaultResponse> {
        refuse_role()
    }
}
