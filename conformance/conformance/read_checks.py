"""Derives the answer to each read of a worker from the final ledger, and compares it."""

from collections import defaultdict

from .append_checks import get_content
from .encoding import Json
from .ledger import Ledger
from .merkle import compute_root, get_hash
from .operations import APPEND_KINDS, Operation
from .record import Findings
from .timeline import Timeline
from .verifier import parse_time

PROMISES = {
    "read": "P3",
    "inbox": "complete-inbox",
    "find": "complete-lookup",
    "statement": "complete-statement",
    "export": "complete-range",
    "list": "stream-head",
    "receipt": "stream-head",
}


def get_recipients(entry: Json) -> list[int]:
    return list(entry.get("envelope", {}).get("recipients", []))


def is_visible(entry: Json, member_id: int) -> bool:
    return entry["member_id"] == member_id or member_id in get_recipients(entry)


def check_reads(
    operations: list[Operation], ledger: Ledger, timeline: Timeline, findings: Findings
) -> None:
    visible_entries = {
        member_id: [entry for entry in timeline.entries.values() if is_visible(entry, member_id)]
        for member_id in timeline.member_ids
    }
    cutoff_sizes: dict[str, set[int]] = defaultdict(set)
    for operation in operations:
        lines = operation.parse_lines()
        for line in lines:
            if "position" in line:
                check_line(operation, line, ledger, timeline, findings)
            statement = line.get("statement", {})
            for proof in (line, statement.get("since", {}), statement.get("until", {})):
                if "cutoff" in proof:
                    cutoff_sizes[proof["cutoff"]].add(proof["checkpoint"]["size"])
                    check_cutoff(operation, proof, ledger, timeline, findings)
        if operation.request["kind"] not in (*APPEND_KINDS, "cutoff"):
            entries = visible_entries[operation.identity.member_id]
            expected = list_expected_positions(operation, entries, timeline)
            positions = [line["position"] for line in lines if "position" in line]
            check_completeness(operation, positions, expected, timeline, findings)
    for time, sizes in cutoff_sizes.items():
        findings.expect(len(sizes) == 1, "cutoff", f"the cutoff {time} has the sizes {sizes}")
    findings.counts["cutoff_times"] += len(cutoff_sizes)


def check_line(
    operation: Operation, line: Json, ledger: Ledger, timeline: Timeline, findings: Findings
) -> None:
    """A line has the ledger's leaf. Its sender gets the payload, and no third party does."""
    position, member_id = line["position"], operation.identity.member_id
    entry = timeline.entries.get(position, {"member_id": None})
    expected = entry | {"leaf_hash": get_hash(ledger.levels[0], position).hex()}
    names = line.keys() & expected.keys() - {"envelope"}
    is_equal = all(line[name] == expected[name] for name in names)
    if "payload_base64" in line:
        may_read = is_visible(entry, member_id)
        findings.expect(may_read, "confidentiality", f"{operation} has the payload at {position}")
        is_equal = is_equal and may_read and get_content(line) == get_content(entry)
    elif entry["member_id"] == member_id:
        findings.add_violation("P3", f"{operation} hides its own payload at {position}")
    findings.expect(is_equal, "P2", f"{operation} has another leaf at position {position}")
    if operation.request["kind"] == "export":
        is_equal = parse_time(line["recorded_at"]) == timeline.block_times_ms.get(position)
        findings.expect(is_equal, "block-time", f"{operation} has another time at {position}")
    findings.counts["worker_lines"] += 1


def check_cutoff(
    operation: Operation, proof: Json, ledger: Ledger, timeline: Timeline, findings: Findings
) -> None:
    request, checkpoint = operation.request, proof["checkpoint"]
    time_ms, size = parse_time(proof["cutoff"]), checkpoint["size"]
    is_right = proof["cutoff"] in (request.get(name) for name in ("time", "since", "until"))
    is_right &= compute_root(ledger.levels, size) == checkpoint["root"]
    is_right &= size <= timeline.get_max_size(operation.completed_s)
    is_right &= all((it < time_ms) == (at < size) for at, it in timeline.block_times_ms.items())
    findings.expect(is_right, "cutoff", f"the ledger contradicts {checkpoint} of {operation}")
    findings.counts["cutoff_proofs"] += 1


def list_expected_positions(
    operation: Operation, visible_entries: list[Json], timeline: Timeline
) -> list[int]:
    """The answer that the final ledger gives, in the order of the response."""
    request, member_id = operation.request, operation.identity.member_id
    start = request.get("from", 0)
    if request["kind"] == "read":
        return list(range(start, start + request["count"]))
    entries = [entry for entry in visible_entries if entry["position"] >= start]
    if "until" in request:
        times = range(parse_time(request["since"]), parse_time(request["until"]))
        entries = [it for it in entries if timeline.block_times_ms[it["position"]] in times]
    sent = [entry for entry in entries if entry["member_id"] == member_id]
    received = [entry for entry in entries if member_id in get_recipients(entry)]
    stream = [entry for entry in sent if entry["stream_id"] == request.get("stream")]
    match request["kind"]:
        case "inbox":
            entries = received
        case "export":
            entries = sent
        case "statement":
            entries = sorted(sent, key=lambda entry: entry["stream_id"]) + received
        case "find":
            reference = request["reference"]
            entries = [it for it in entries if it.get("envelope", {}).get("reference") == reference]
        case "list":
            entries = stream[request["from_sequence"] :]
        case "receipt":
            entries = stream[request["sequence"] :][:1]
    return [entry["position"] for entry in entries[: request.get("count")]]


def check_completeness(
    operation: Operation,
    positions: list[int],
    expected: list[int],
    timeline: Timeline,
    findings: Findings,
) -> None:
    """Every response is a prefix of the answer.

    A successful one has all of a time range, or else all that any client had had acknowledged.
    """
    min_count = 0
    if operation.response.status == "succeeded":
        size = timeline.get_min_size(operation.invoked_s)
        min_count = sum("until" in operation.request or it < size for it in expected)
    is_complete = positions == expected[: len(positions)] and len(positions) >= min_count
    violation = f"{operation} has {positions[:9]}, expected {min_count} or more of {expected[:9]}"
    findings.expect(is_complete, PROMISES[operation.request["kind"]], violation)
