"""Holds inboxes, lookups and idempotency keys against the final ledger."""

from bisect import bisect_left
from collections import defaultdict

from .history import MIN_KEYED_STREAM_ID, compute_fingerprint
from .ledger import Ledger
from .record import Findings, Record

MIN_KEY_RETENTION_MS = 7 * 24 * 3600 * 1000


def may_have_expired(block_times_ms: dict[int, int], position: int, later_position: int) -> bool:
    """The keys of `nuvale bench` have no known block time, and never expire."""
    time_ms, later_time_ms = block_times_ms.get(position), block_times_ms.get(later_position)
    if time_ms is None or later_time_ms is None:
        return False
    return later_time_ms - time_ms >= MIN_KEY_RETENTION_MS


def check_envelopes(record: Record, ledger: Ledger, findings: Findings) -> None:
    inboxes: dict[int, list[tuple[int, bytes]]] = defaultdict(list)
    positions_by_reference: dict[str | None, list[int]] = defaultdict(list)
    last_uses: dict[tuple[int, str], int] = {}
    for position, salt, recipients, key, reference in ledger.enveloped_entries:
        for member_id in recipients:
            inboxes[member_id].append((position, salt))
        positions_by_reference[reference].append(position)
        if key is not None and ledger.leaves["stream_id"][position] >= MIN_KEYED_STREAM_ID:
            member_key = int(ledger.leaves["member_id"][position]), key
            if (last := last_uses.get(member_key)) is not None:
                has_expired = may_have_expired(ledger.block_times_ms, last, position)
                findings.expect(has_expired, "exactly-once", f"{position} has the key of {last}")
                findings.counts["reused_keys"] += 1
            last_uses[member_key] = position
    references = {entry.position: entry.reference for entry in ledger.enveloped_entries}
    for history in record.histories:
        for page in history.inbox_pages:
            inbox = inboxes[page.member_id]
            start, end = (
                bisect_left(inbox, (it,)) for it in (page.from_position, page.end_position)
            )
            is_equal = compute_fingerprint(inbox[start:end]) == page.fingerprint
            findings.expect(is_equal, "complete-inbox", f"{page} differs from the ledger")
        for lookup in history.lookups:
            expected = positions_by_reference[references.get(lookup.position)]
            is_equal = list(lookup.found_positions) == expected
            findings.expect(is_equal, "complete-lookup", f"{lookup} differs from {expected[:9]}")
        findings.counts.update(inbox_pages=len(history.inbox_pages), lookups=len(history.lookups))
