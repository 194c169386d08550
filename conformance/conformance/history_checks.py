"""Holds the appends and reads of `nuvale bench` against the final ledger."""

from collections import defaultdict

import numpy as np

from .history import APPEND, MIN_KEYED_STREAM_ID, History, Outcome, Read, Table, compute_fingerprint
from .ledger import Ledger, group_values
from .record import Findings, Record

ABSENT = -1


def check_histories(record: Record, ledger: Ledger, findings: Findings) -> None:
    streams = ledger.group_positions_by_stream()
    is_submitted = np.zeros(len(ledger.leaves), bool)
    for stream, positions in streams.items():
        is_contiguous = (ledger.leaves["sequence"][positions] == np.arange(len(positions))).all()
        findings.expect(is_contiguous, "stream-order", f"stream {stream} skips or repeats a number")
    for history in record.histories:
        appends = group_values(history.appends["connection_index"], history.appends)
        reads = defaultdict(list)
        for read in history.reads:
            reads[read.connection_index].append(read)
            check_read(read, ledger, findings)
        for index, connection in history.connections.items():
            own_appends = appends.pop(index, np.empty(0, APPEND))
            positions = list_connection_positions(streams, *connection[:2])
            offsets = ledger.leaves["counter"][positions] - np.uint64(connection.first_counter)
            is_own = offsets < int(own_appends["entry_count"].sum())
            is_own &= ledger.leaves["is_generated"][positions]
            is_submitted[positions[is_own]] = True
            entry_indexes = offsets[is_own].astype(np.int64)
            name = f"stream {connection[:2]}"
            check_appends(name, own_appends, entry_indexes, positions[is_own], ledger, findings)
            check_own_writes(own_appends, reads[index], findings)
        findings.expect(not appends, "record", f"connections {list(appends)} are undeclared")
        check_outages(history, record.outages, findings)
        for detail in history.forks:
            findings.add_violation("P2", f"a client saw a fork: {detail}")
    worker_member_ids = {operation.identity.member_id for operation in record.operations}
    for (member_id, stream_id), positions in streams.items():
        is_of_bench = stream_id != 0 and member_id not in worker_member_ids
        if is_of_bench and len(forged := positions[~is_submitted[positions]]):
            findings.add_violation("no-forged-entry", f"no client sent position {forged[0]}")


def list_connection_positions(
    streams: dict[tuple[int, int], Table], member_id: int, stream_id: int
) -> Table:
    """A keyed connection may use any of its member's keyed streams."""
    empty = np.empty(0, np.int64)
    if stream_id < MIN_KEYED_STREAM_ID:
        return streams.get((member_id, stream_id), empty)
    keys = [key for key in streams if key[0] == member_id and key[1] >= MIN_KEYED_STREAM_ID]
    return np.sort(np.concatenate([empty, *(streams[key] for key in keys)]))


def expand_runs(firsts: Table, counts: Table) -> Table:
    """Concatenates the ranges of `counts[i]` integers from `firsts[i]`."""
    values: Table = np.repeat(firsts - (np.cumsum(counts) - counts), counts) + np.arange(
        counts.sum()
    )
    return values


def check_appends(
    name: str,
    appends: Table,
    entry_indexes: Table,
    positions: Table,
    ledger: Ledger,
    findings: Findings,
) -> None:
    """`entry_indexes` and `positions` describe one connection's entries in the ledger's order."""

    def expect_all(conditions: Table, promise: str, violation: str) -> None:
        if not conditions.all():
            findings.add_violation(promise, f"{name}: {violation} {np.argmin(conditions)}")

    appends = appends[np.argsort(appends["first_entry_index"])]
    counts = appends["entry_count"].astype(np.int64)
    outcomes = np.repeat(appends["outcome"], counts)
    has_one_outcome = expand_runs(appends["first_entry_index"], counts) == np.arange(len(outcomes))
    expect_all(has_one_outcome, "record", "there is not exactly one outcome for entry")
    for outcome in Outcome:
        findings.counts[f"{outcome.name.lower()}_entries"] += int((outcomes == outcome).sum())

    occurrences = np.bincount(entry_indexes, minlength=len(outcomes))
    expect_all(occurrences <= 1, "exactly-once", "the ledger has a duplicate of entry")
    is_rejected = np.isin(outcomes, (Outcome.REJECTED, Outcome.REFUSED))
    expect_all(~is_rejected | (occurrences == 0), "exactly-once", "the ledger has rejected entry")
    is_keyed = ledger.leaves["stream_id"][positions[1:]] >= MIN_KEYED_STREAM_ID
    is_ordered = is_keyed | (np.diff(entry_indexes) >= 0)
    expect_all(is_ordered, "stream-order", "an earlier entry follows its leaf")
    findings.counts["unknown_entries_in_ledger"] += int(
        occurrences[outcomes == Outcome.UNKNOWN].sum()
    )

    actual_positions = np.full(len(outcomes), ABSENT)
    actual_sequences = np.full(len(outcomes), ABSENT)
    actual_positions[entry_indexes] = positions
    actual_sequences[entry_indexes] = ledger.leaves["sequence"][positions]
    acknowledged_positions = expand_runs(appends["first_position"], counts)
    is_kept = actual_positions == acknowledged_positions
    is_kept &= actual_sequences == expand_runs(appends["first_sequence"], counts)
    is_uncommitted = outcomes != Outcome.COMMITTED
    expect_all(is_uncommitted | is_kept, "P1", "the ledger lost or moved acknowledged entry")
    is_certified = acknowledged_positions < np.repeat(appends["checkpoint_size"], counts)
    expect_all(is_uncommitted | is_certified, "P1", "the checkpoint does not contain entry")


def check_read(read: Read, ledger: Ledger, findings: Findings) -> None:
    positions = range(read.from_position, read.from_position + read.leaf_count)
    is_certified = not positions or positions.stop <= read.checkpoint_size
    findings.expect(is_certified, "P2", f"{read} exceeds its checkpoint")
    hashes = ((it, ledger.levels[0][32 * it : 32 * it + 32]) for it in positions)
    is_equal = compute_fingerprint(hashes) == read.fingerprint
    findings.expect(is_equal, "P2", f"{read} returned other leaves than the ledger has")
    findings.counts.update(reads=1, read_leaves=read.leaf_count)


def check_own_writes(appends: Table, reads: list[Read], findings: Findings) -> None:
    committed = appends[appends["outcome"] == Outcome.COMMITTED]
    committed = committed[np.argsort(committed["completed_ns"])]
    ends = np.concatenate(([0], committed["first_position"] + committed["entry_count"]))
    earlier_counts = np.searchsorted(committed["completed_ns"], [read.invoked_ns for read in reads])
    for read, size in zip(reads, np.maximum.accumulate(ends)[earlier_counts], strict=True):
        is_fresh = read.checkpoint_size >= size and (read.leaf_count or read.from_position >= size)
        findings.expect(is_fresh, "P3", f"{read} omits its client's position {size - 1}")


def check_outages(history: History, outages: list[tuple[float, float]], findings: Findings) -> None:
    if history.start_time_s is None:
        findings.expect(not outages, "record", "a history lacks the start time that outages need")
        return
    appends = history.appends
    for outage in outages:
        start_ns, end_ns = ((time_s - history.start_time_s) * 1e9 for time_s in outage)
        sent = appends[(appends["invoked_ns"] > start_ns) & (appends["invoked_ns"] < end_ns)]
        early = sent[(sent["outcome"] == Outcome.COMMITTED) & (sent["completed_ns"] < end_ns)]
        findings.expect(not len(early), "P4", f"{len(early)} appends committed during {outage}")
        findings.counts["entries_sent_during_outages"] += int(sent["entry_count"].sum())
