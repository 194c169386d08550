"""Holds the operations of workers against the promises of payments, times and keys."""

import math
from concurrent.futures import Executor
from functools import partial
from itertools import pairwise

from .append_checks import check_appends
from .documents import verify_file
from .encoding import InvalidError
from .ledger import Ledger
from .operations import APPEND_KINDS, Operation
from .read_checks import check_reads
from .record import Findings, Record
from .timeline import Timeline
from .verifier import Verifier, parse_time

OPERATIONS_PER_TASK = 256
MAX_BLOCK_TIME_LEAD_S, MAX_BLOCK_TIME_LAG_S = 2, 10
MAX_RECEIPT_DELAY_S = 1
# The refusals that do not concern the key. The last three are the SDK's, after a timeout.
CODES_OF_WRITERS = (
    *("key_conflict", "sequence_conflict", "sequence_past_head"),
    *("not_sent", "overloaded", "earlier_entry_rejected"),
)


def check_operations(
    record: Record, ledger: Ledger, verifier: Verifier, findings: Findings
) -> None:
    operations = record.operations
    timeline = Timeline(operations, ledger, verifier.epochs[0].configuration)
    for operation in operations:
        check_rights(operation, timeline, findings)
        check_outages(operation, record.outages, timeline, findings)
        names = operation.identity.interface, operation.request["kind"], operation.response.status
        findings.counts["_".join(names)] += 1
    check_appends(operations, timeline, findings)
    check_reads(operations, ledger, timeline, findings)
    check_block_times(timeline, record.wrong_clocks_end_s, findings)
    check_receipt_times(operations, timeline, findings)


def check_proofs(
    operations: list[Operation], verifier: Verifier, executor: Executor, findings: Findings
) -> None:
    verify = partial(find_invalid_line, verifier)
    errors = executor.map(verify, operations, chunksize=OPERATIONS_PER_TASK)
    for operation, error in zip(operations, errors, strict=True):
        findings.expect(not error, "offline-verification", f"{operation}: {error}")


def find_invalid_line(verifier: Verifier, operation: Operation) -> str | None:
    """An export has no proofs. Nor has a failed read or statement, which lacks its last lines."""
    kind, lines = operation.request["kind"], operation.response.lines
    if kind == "export":
        return None
    if operation.response.status != "succeeded":
        is_receipt = ("inclusion_proof" in line for line in operation.parse_lines())
        lines = ["{" + it.strip()[1:] for it, keep in zip(lines, is_receipt, strict=True) if keep]
    elif kind in ("read", "statement", "cutoff") and not lines:
        return "the response has no proof"
    try:
        verify_file(verifier, map(str.encode, lines))
    except InvalidError as error:
        return str(error)
    return None


def check_rights(operation: Operation, timeline: Timeline, findings: Findings) -> None:
    """A key reads only while it is listed, and is refused only for what it may not do."""
    request, response, member_id = (
        operation.request,
        operation.response,
        operation.identity.member_id,
    )
    max_size = timeline.get_max_size(operation.completed_s)
    positions = [line["position"] for line in operation.parse_lines() if "payload_base64" in line]
    if positions:
        rights = timeline.list_rights(operation, max(positions), max(*positions, max_size))
        findings.expect(any(rights), "key-rights", f"{operation} has read {max(positions)}")
    is_foreign = request.get("member_id", member_id) != member_id
    findings.expect(
        not (is_foreign and response.lines), "confidentiality", f"{operation} has output"
    )
    if response.status == "refused" and response.code not in CODES_OF_WRITERS and not is_foreign:
        right = "append" if request["kind"] in APPEND_KINDS else "read"
        min_size = timeline.get_min_size(operation.invoked_s)
        is_true = any(right not in it for it in timeline.list_rights(operation, min_size, max_size))
        findings.expect(is_true, "true-refusal", f"{operation} was refused: {response.message}")
        findings.counts["refusals_of_keys"] += 1


def check_outages(
    operation: Operation, outages: list[tuple[float, float]], timeline: Timeline, findings: Findings
) -> None:
    """No response has an entry that was first sent during the same outage."""
    positions = {line.get("position") for line in operation.parse_lines()} & timeline.entries.keys()
    last_sent_s = max(map(timeline.get_first_send_time, positions), default=-math.inf)
    for start_s, end_s in outages:
        is_inside = start_s < last_sent_s and operation.completed_s < end_s
        findings.expect(not is_inside, "P4", f"{operation} has a new entry before {end_s}")


def check_block_times(timeline: Timeline, wrong_clocks_end_s: float, findings: Findings) -> None:
    """Block times never decrease, and lie near the time between sending and the first receipt."""
    min_size = timeline.get_min_size(wrong_clocks_end_s)
    times_s = [
        (at, timeline.block_times_ms[at] / 1000) for at in timeline.entries if at >= min_size
    ]
    for (_, previous_s), (position, time_s) in pairwise(times_s):
        findings.expect(previous_s <= time_s, "block-time", f"the time decreases at {position}")
    for position, time_s in times_s:
        is_late = timeline.get_min_size(time_s - MAX_BLOCK_TIME_LEAD_S) > position
        is_early = time_s < timeline.get_first_send_time(position) - MAX_BLOCK_TIME_LAG_S
        findings.expect(
            not (is_late or is_early), "block-time", f"{position} has the time {time_s}"
        )


def check_receipt_times(
    operations: list[Operation], timeline: Timeline, findings: Findings
) -> None:
    """A stream's receipts have almost the original's time, unless that append was interrupted."""
    max_times_ms: dict[int, float] = {}
    for operation in sorted(operations, key=lambda operation: operation.completed_s):
        if operation.request["kind"] not in (*APPEND_KINDS, "list", "receipt"):
            continue
        is_slow = operation.completed_s - operation.invoked_s >= MAX_RECEIPT_DELAY_S
        if is_slow and operation.request["kind"] in APPEND_KINDS:
            continue
        for line in operation.parse_lines():
            if (position := line["position"]) in timeline.entries and "recorded_at" in line:
                time_ms = parse_time(line["recorded_at"])
                duration_s = operation.completed_s - timeline.get_first_send_time(position)
                delay_s = MAX_RECEIPT_DELAY_S if duration_s < MAX_RECEIPT_DELAY_S else math.inf
                is_early = time_ms <= max_times_ms.setdefault(position, time_ms + 1000 * delay_s)
                findings.expect(is_early, "receipt-time", f"{operation} postdates {position}")
