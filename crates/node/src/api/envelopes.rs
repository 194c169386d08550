//! The methods that search by envelope. Every honest node gives the same answer about one range.

use std::time::Duration;

use nuvale_api::proto::{self, select_entries_request::Selector};
use nuvale_storage::{EntrySelector, LedgerReader, StorageError};
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{ClientRole, Entry, Position};
use tokio::time::{Instant, sleep, timeout_at};
use tonic::Status;

use super::call::{Call, get_wait};
use super::read::{
    MAX_CERTIFIED_GROUPS, MAX_PAGE_BYTES, Prefix, authorize_member_read, certify_entries,
    get_visible_start, group_runs,
};

/// A waiting call searches at most this often, so that a busy ledger does not wake it for each commit.
const POLL_INTERVAL: Duration = Duration::from_millis(4);
/// A repeating request is answered at most this often.
const PUSH_INTERVAL: Duration = Duration::from_millis(16);
/// A search for more entries runs in the read pool, even if it is in memory.
const MAX_BRIEF_COUNT: u64 = 64;
/// The newest certificate dates a page if it is at most this much later than one without the page's entries.
const MAX_SHARED_CERTIFICATE_DELAY_MS: u64 = 500;
/// What a response takes per proof.
const MAX_PROOF_BYTES: usize = 4 << 10;

fn authorize_selector(call: &Call, selector: Option<Selector>) -> Result<EntrySelector, Status> {
    match selector.ok_or_else(|| Status::invalid_argument("the request has no selector"))? {
        Selector::RecipientId(id) => authorize_member_read(call, id).map(EntrySelector::Recipient),
        Selector::Reference(reference) => match call.role {
            ClientRole::Member(id) => Ok(EntrySelector::Reference { reference, party: Some(id) }),
            ClientRole::Auditor(_) => Ok(EntrySelector::Reference { reference, party: None }),
            ClientRole::Operator(_) => {
                Err(call.deny_call("only members and auditors may search entries"))
            }
        },
    }
}

async fn count_entries(
    call: &Call,
    selector: &EntrySelector,
    positions: std::ops::Range<u64>,
    max_count: u64,
) -> Result<u64, Status> {
    let selector = selector.clone();
    let count = move |reader: LedgerReader<'_>| {
        reader.count_selected_entries(&selector, positions.clone(), max_count)
    };
    match max_count <= MAX_BRIEF_COUNT + 1 {
        true => call.read_briefly(0, count).await,
        false => call.read_ledger(0, count).await,
    }
}

/// Returns once an entry from `start` on matches, the ledger has `end` leaves, or `deadline` has passed.
async fn wait_for_entry(
    call: &Call,
    selector: &EntrySelector,
    (mut start, end): (u64, u64),
    deadline: Instant,
) -> Result<(), Status> {
    let committed_size = &call.served.committed_size;
    while timeout_at(deadline, committed_size.wait_for_size(start.saturating_add(1).min(end)))
        .await
        .is_ok()
    {
        let size = committed_size.get_size();
        if size >= end
            || count_entries(call, selector, start..size, 1).await? > 0
            || Instant::now() >= deadline
        {
            break;
        }
        start = size;
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn select_entries(
    call: Call,
    request: proto::SelectEntriesRequest,
) -> Result<proto::SelectEntriesResponse, Status> {
    if request.repeats {
        return Err(Status::invalid_argument("`repeats` needs a framed connection"));
    }
    if !request.own_positions.is_empty() {
        return read_own_entries(&call, request).await;
    }
    select_page(&call, request).await.map(|(response, ..)| response)
}

/// Answers a request that `repeats`. Also returns the next request, and its delay.
pub async fn select_next_entries(
    call: Call,
    mut request: proto::SelectEntriesRequest,
) -> Result<(proto::SelectEntriesResponse, (proto::SelectEntriesRequest, Duration)), Status> {
    let (response, known_size, time_ms) = select_page(&call, request.clone()).await?;
    let has_later_entries = response.end_position < known_size.min(request.until_position);
    let is_backlog = has_later_entries && response.end_position > request.from_position;
    if response.end_position == known_size {
        request.known_time_ms = time_ms.unwrap_or(0);
    }
    request.from_position = request.from_position.max(response.end_position);
    request.freshness.get_or_insert_default().known_size = known_size;
    Ok((response, (request, if is_backlog { Duration::ZERO } else { PUSH_INTERVAL })))
}

async fn list_positions(
    call: &Call,
    selector: EntrySelector,
    positions: std::ops::Range<u64>,
    max_count: usize,
) -> Result<proto::SelectEntriesResponse, Status> {
    let EntrySelector::Recipient(member_id) = selector else {
        return Err(Status::invalid_argument("`requests_positions` needs `recipient_id`"));
    };
    let end = positions.end;
    let list = move |reader: LedgerReader<'_>| {
        reader.list_inbox_positions(member_id, positions.clone(), max_count)
    };
    let positions = call.read_briefly(max_count * size_of::<u64>(), list).await?;
    let end_position = positions.get(max_count - 1).map_or(end, |last| last + 1);
    Ok(proto::SelectEntriesResponse { positions, end_position, ..Default::default() })
}

/// The entries of a page, its `end_position`, and their earliest certificates.
type CertifiedSelection = (Vec<(Position, Entry)>, u64, Vec<proto::CertifiedGroup>);

/// Reads more entries only while they need few certificates, because a page drops those beyond its last one.
fn select_certified_entries(
    reader: LedgerReader<'_>,
    select_entries: impl Fn(usize) -> Result<(Vec<(Position, Entry)>, u64), StorageError>,
    max_count: usize,
) -> Result<CertifiedSelection, StorageError> {
    let mut count = max_count.min(2 * MAX_CERTIFIED_GROUPS);
    loop {
        let (mut entries, mut end_position) = select_entries(count)?;
        let selected_count = entries.len();
        let groups = certify_entries(reader, &mut entries)?;
        if entries.len() < selected_count {
            end_position = entries[entries.len() - 1].0.next().0;
        }
        let growth_factor = MAX_CERTIFIED_GROUPS / groups.len().max(1);
        if entries.len() < count || count == max_count || growth_factor < 4 {
            return Ok((entries, end_position, groups));
        }
        count = max_count.min(count * growth_factor);
    }
}

/// Answers a request with `own_positions`.
async fn read_own_entries(
    call: &Call,
    request: proto::SelectEntriesRequest,
) -> Result<proto::SelectEntriesResponse, Status> {
    let ClientRole::Member(member_id) = call.role else {
        return Err(call.deny_call("only a member has entries of its own"));
    };
    let (positions, freshness) = (request.own_positions, request.freshness.unwrap_or_default());
    if positions.len() as u64 > MAX_READ_LEAVES
        || !positions.is_sorted_by(|left, right| left < right)
    {
        return Err(Status::invalid_argument(format!(
            "own_positions must be up to {MAX_READ_LEAVES} ascending positions"
        )));
    }
    let min_size = positions[positions.len() - 1].saturating_add(1);
    call.wait_for_size(proto::Freshness { min_size, ..freshness }).await?;
    let prefix = Prefix::from_newest_certificate(call, freshness.known_size)?;
    let denial = "own_positions must start with an entry of the caller";
    call.require(positions[0] >= get_visible_start(call).0, denial)?;
    let page_bytes = call.limit_page_bytes(MAX_PAGE_BYTES);
    let read = move |reader: LedgerReader<'_>| {
        let select_entries = |count: usize| {
            Ok((reader.read_own_entries(member_id, &positions[..count], page_bytes)?, 0))
        };
        let (entries, _, groups) = match request.with_earliest_certificates {
            true => select_certified_entries(reader, select_entries, positions.len())?,
            false => (select_entries(positions.len())?.0, 0, Vec::new()),
        };
        let known = (freshness.known_size, request.accepts_omitted_proof);
        prove_selection(reader, &prefix, known, (entries, 0, groups))
    };
    let response = call.read_ledger(page_bytes + MAX_PROOF_BYTES, read).await?;
    call.require(!response.runs.is_empty(), denial)?;
    call.record_runs("SelectEntries", Some(member_id), &response.runs);
    Ok(response)
}

fn prove_selection(
    reader: LedgerReader<'_>,
    prefix: &Prefix,
    (known_size, accepts_omitted_proof): (u64, bool),
    (entries, end_position, groups): CertifiedSelection,
) -> Result<proto::SelectEntriesResponse, StorageError> {
    let runs = group_runs(&entries);
    let run_positions =
        runs.iter().map(|run| run.first_position..run.first_position + run.entries.len() as u64);
    let prefix = prefix.omit_archived_proof(reader, accepts_omitted_proof)?;
    Ok(proto::SelectEntriesResponse {
        omits_consistency_proof: prefix.known_size != known_size,
        prefix: prefix.prove_prefix(reader)?,
        range_proof: prefix.prove_runs(reader, run_positions)?,
        runs,
        end_position,
        groups,
        ..Default::default()
    })
}

/// Also returns the size of the ledger that has answered, and the time of the response's certificate.
async fn select_page(
    call: &Call,
    request: proto::SelectEntriesRequest,
) -> Result<(proto::SelectEntriesResponse, u64, Option<u64>), Status> {
    let proto::SelectEntriesRequest { from_position, until_position, max_count, .. } = request;
    let selector = authorize_selector(call, request.selector)?;
    let freshness = request.freshness.unwrap_or_default();
    let deadline = Instant::now() + get_wait(freshness);
    let start = from_position.max(get_visible_start(call).0);
    if request.requests_count {
        call.wait_for_size(proto::Freshness { min_size: until_position, ..freshness }).await?;
        let positions = start.min(until_position)..until_position;
        let count = count_entries(call, &selector, positions, max_count).await?;
        return Ok((
            proto::SelectEntriesResponse { count, ..Default::default() },
            until_position,
            None,
        ));
    }
    call.wait_for_size(freshness).await?;
    if request.awaits_entry {
        wait_for_entry(call, &selector, (start, until_position), deadline).await?;
    }
    let prefix = Prefix::from_newest_certificate(call, freshness.known_size)?;
    let (size, end) = (prefix.size, until_position.min(prefix.size));
    let positions = start.min(end)..end;
    let max_count = max_count.clamp(1, MAX_READ_LEAVES);
    if request.requests_positions {
        return Ok((
            list_positions(call, selector, positions, max_count as usize).await?,
            size,
            None,
        ));
    }
    let brief_count =
        count_entries(call, &selector, positions.clone(), max_count.min(MAX_BRIEF_COUNT + 1))
            .await?;
    let is_brief = brief_count <= MAX_BRIEF_COUNT;
    let max_entry_bytes =
        call.served.membership.get_committee().configuration().limits.max_entry_bytes;
    let page_bytes = call.limit_page_bytes(match is_brief {
        true => MAX_PAGE_BYTES.min(brief_count as usize * max_entry_bytes as usize),
        false => MAX_PAGE_BYTES,
    });
    let time_ms = prefix.get_time_ms();
    let is_prefix_timely = time_ms.is_some_and(|time_ms| {
        time_ms <= request.known_time_ms.saturating_add(MAX_SHARED_CERTIFICATE_DELAY_MS)
    });
    let needs_groups = request.with_earliest_certificates && !is_prefix_timely;
    let read = move |reader: LedgerReader<'_>| {
        let select_entries =
            |count| reader.select_entries(&selector, positions.clone(), count, page_bytes);
        let (entries, end_position, groups) = match brief_count {
            0 => (Vec::new(), end, Vec::new()),
            _ if needs_groups => {
                select_certified_entries(reader, select_entries, max_count as usize)?
            }
            _ => select_entries(max_count as usize)
                .map(|(entries, end)| (entries, end, Vec::new()))?,
        };
        let known = (freshness.known_size, request.accepts_omitted_proof);
        prove_selection(reader, &prefix, known, (entries, end_position, groups))
    };
    let response = match is_brief {
        true => call.read_briefly(page_bytes + MAX_PROOF_BYTES, read).await?,
        false => call.read_ledger(page_bytes + MAX_PROOF_BYTES, read).await?,
    };
    call.record_runs("SelectEntries", None, &response.runs);
    Ok((response, size, time_ms))
}
