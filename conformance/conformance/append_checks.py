"""Holds the appends of workers against the final ledger."""

from collections import Counter, defaultdict

from .encoding import Json
from .envelope_checks import may_have_expired
from .history import MIN_KEYED_STREAM_ID
from .operations import APPEND_KINDS, Operation
from .record import Findings
from .timeline import Timeline

ENVELOPE_FIELDS = ("recipients", "reference", "idempotency_key")


def get_content(entry: Json) -> Json:
    """Converts a leaf or a receipt to the form in which a request has its entry."""
    envelope = entry.get("envelope", {})
    fields = {name: envelope[name] for name in ENVELOPE_FIELDS if envelope.get(name)}
    return {"payload_base64": entry["payload_base64"]} | fields


def get_requested_stream(entry: Json) -> int | None:
    """The `stream` of the request of `entry`. A keyed request has none."""
    return None if entry["stream_id"] >= MIN_KEYED_STREAM_ID else int(entry["stream_id"])


def check_appends(operations: list[Operation], timeline: Timeline, findings: Findings) -> None:
    positions: dict[str, list[int]] = defaultdict(list)
    for position, entry in timeline.entries.items():
        for last in positions[entry["payload_base64"]][-1:]:
            is_reuse = get_requested_stream(entry) is None and may_have_expired(
                timeline.block_times_ms, last, position
            )
            findings.expect(is_reuse, "exactly-once", f"{position} repeats position {last}")
        positions[entry["payload_base64"]].append(position)
        check_origin(position, timeline, findings)
    streams: dict[tuple[int, int | None], list[Json]] = defaultdict(list)
    for entry in timeline.entries.values():
        streams[entry["member_id"], get_requested_stream(entry)].append(entry)
    new_receipt_counts: Counter[int] = Counter()
    appends = [operation for operation in operations if operation.request["kind"] in APPEND_KINDS]
    for operation in appends:
        request, response = operation.request, operation.response
        acknowledged = [receipt["position"] for receipt in operation.parse_lines()]
        # Only an expired key gives a payload a second position.
        found = [
            max(positions[entry["payload_base64"]], key=acknowledged.__contains__, default=None)
            for entry in request["entries"]
        ]
        is_kept = set(acknowledged) <= set(found) and None not in found[: response.committed_count]
        is_kept &= response.status != "succeeded" or acknowledged == found
        findings.expect(is_kept, "P1", f"{operation} got {acknowledged}, and is at {found}")
        stream = streams[operation.identity.member_id, request.get("stream")]
        if response.status == "refused" and response.code:
            check_refusal(operation, stream, timeline, findings)
        if response.repeat_count is not None:
            known_count = sum(
                it < timeline.get_min_size(operation.invoked_s) for it in acknowledged
            )
            is_marked = response.repeat_count >= known_count
            findings.expect(is_marked, "idempotency", f"{operation} reports a repeat as new")
            new_receipt_counts.update(acknowledged if response.repeat_count == 0 else [])
            findings.counts["reported_repeats"] += response.repeat_count
        if request["kind"] == "append" and "first_sequence" not in request:
            check_order(operation, found, stream, timeline, findings)
    for position, count in new_receipt_counts.items():
        findings.expect(count == 1, "idempotency", f"{count} calls got position {position} as new")


def check_origin(position: int, timeline: Timeline, findings: Findings) -> None:
    """A request that was not refused must have sent the entry, with a key that could sign it."""
    entry = timeline.entries[position]
    attempts = [
        (operation, index)
        for operation, index in timeline.attempts.get(entry["payload_base64"], [])
        if operation.identity.member_id == entry["member_id"]
        and operation.request["entries"][index] == get_content(entry)
        and operation.request.get("stream") == get_requested_stream(entry)
        and operation.request.get("first_sequence", entry["sequence"] - index) + index
        == entry["sequence"]
    ]
    if not attempts:
        findings.add_violation("no-forged-entry", f"no request has the entry at {position}")
        return
    senders = [operation for operation, index in attempts if not is_rejected(operation, index)]
    findings.expect(senders, "exactly-once", f"every request of position {position} was rejected")
    rights = [timeline.list_rights(operation, position, position)[0] for operation in senders]
    is_authorized = not senders or any("append" in item for item in rights)
    findings.expect(is_authorized, "key-rights", f"no key that sent {position} could sign there")
    findings.counts["worker_entries"] += 1
    findings.counts["worker_entries_sent_repeatedly"] += len(attempts) > 1


def is_rejected(operation: Operation, index: int) -> bool:
    request, response = operation.request, operation.response
    # Keyed entries are independent, so a refusal says nothing about the later ones.
    if request["kind"] == "append_once" and len(request["entries"]) > 1:
        return False
    committed_count = max(response.committed_count, len(response.lines))
    return response.status == "refused" and index >= committed_count


def check_refusal(
    operation: Operation, stream: list[Json], timeline: Timeline, findings: Findings
) -> None:
    """The ledger must have the conflict or the gap that a refusal names."""
    request, code = operation.request, operation.response.code
    if code == "key_conflict":
        sent = {entry["idempotency_key"]: entry for entry in request["entries"]}
        contents = map(get_content, stream)
        is_true = any(sent.get(it["idempotency_key"], it) != it for it in contents)
    elif code == "sequence_conflict":
        contents = map(get_content, stream[request["first_sequence"] :])
        is_true = any(it != sent for it, sent in zip(contents, request["entries"], strict=False))
    elif code == "sequence_past_head":
        size = timeline.get_min_size(operation.invoked_s)
        is_true = request["first_sequence"] > sum(entry["position"] < size for entry in stream)
    else:
        return
    findings.expect(is_true, "true-refusal", f"the ledger contradicts the {code} of {operation}")
    findings.counts[f"refusals_with_{code}"] += 1


def check_order(
    operation: Operation,
    found: list[int | None],
    stream: list[Json],
    timeline: Timeline,
    findings: Findings,
) -> None:
    """A request commits a prefix of its entries, in order, before those of later requests."""
    positions = [position for position in found if position is not None]
    is_prefix = found[: len(positions)] == sorted(positions)
    findings.expect(is_prefix, "stream-order", f"{operation} has the positions {found}")
    last_position = max(positions, default=-1)
    later = [
        entry["position"]
        for entry in stream
        if entry["position"] < last_position
        and timeline.get_first_send_time(entry["position"]) > operation.completed_s
    ]
    findings.expect(not later, "stream-order", f"{operation} follows the later entries {later}")
