"""Holds inboxes, lookups and idempotency keys against a ledger of less than 7 days."""

from bisect import bisect_left
from collections import Counter, defaultdict

from .history import MIN_KEYED_STREAM_ID, compute_fingerprint
from .ledger import Ledger
from .record import Findings, Record


def check_envelopes(record: Record, ledger: Ledger, findings: Findings) -> None:
    inboxes: dict[int, list[tuple[int, bytes]]] = defaultdict(list)
    positions_by_reference: dict[str | None, list[int]] = defaultdict(list)
    key_counts: Counter[tuple[int, str]] = Counter()
    for position, salt, recipients, key, reference in ledger.enveloped_entries:
        for member_id in recipients:
            inboxes[member_id].append((position, salt))
        positions_by_reference[reference].append(position)
        if key is not None and ledger.leaves["stream_id"][position] >= MIN_KEYED_STREAM_ID:
            key_counts[int(ledger.leaves["member_id"][position]), key] += 1
    for (member_id, key), count in key_counts.items():
        findings.expect(count == 1, "exactly-once", f"member {member_id} has {key!r} {count} times")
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
