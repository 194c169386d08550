"""Checks envelopes and statements, as docs/reference/formats.md specifies."""

import base64
import io
import re
from collections.abc import Iterator

from .encoding import U8, U32, InvalidError, Json, define_bytes, require

MAX_RECIPIENTS = 4
MARKER = define_bytes(16)


def encode_label(label: str | None) -> bytes:
    if label is None:
        return U8(0)
    is_valid = label == label.strip(" ") and re.fullmatch("[^\0-\x1f\x7f]+", label) is not None
    require(is_valid, f"{label!r} is no idempotency key or reference")
    return U8(len(label.encode())) + label.encode()


def encode_fields(recipients: list[int], labels: list[str | None]) -> bytes:
    is_valid = recipients == sorted(set(recipients)) and len(recipients) <= MAX_RECIPIENTS
    require(is_valid, f"{recipients} are too many, or do not ascend")
    return b"".join([U8(len(recipients)), *map(U32, recipients), *map(encode_label, labels)])


def starts_with_fields(stored: bytes) -> bool:
    """Whether `stored`, which follows a marker, is an envelope's fields and at least one byte."""
    reader = io.BytesIO(stored)
    try:
        recipients = [int.from_bytes(reader.read(4), "little") for _ in range(reader.read(1)[0])]
        labels = [reader.read(reader.read(1)[0]).decode() or None for _ in range(2)]
        encode_fields(recipients, labels)
    except (IndexError, UnicodeDecodeError, InvalidError):
        return False
    return bool(reader.read(1))


def encode_stored_bytes(entry: Json, ledger_id: str, envelope_start: int | None) -> bytes:
    """Returns what the leaf of `entry` covers. Envelopes count from position `envelope_start`."""
    payload = base64.b64decode(entry["payload_base64"], validate=True)
    is_canonical = base64.b64encode(payload).decode() == entry["payload_base64"]
    require(is_canonical, "payload_base64 is not canonical Base64")
    is_active = envelope_start is not None and entry["position"] >= envelope_start
    ledger_marker = b"\xffNVE" + bytes.fromhex(ledger_id)[:12]
    if "envelope" not in entry:
        if is_active and payload.startswith(ledger_marker):
            is_hidden = starts_with_fields(payload.removeprefix(ledger_marker))
            require(not is_hidden, "payload_base64 includes the entry's envelope")
        return payload
    fields = dict(entry["envelope"])
    marker, recipients = MARKER(fields.pop("marker")), fields.pop("recipients")
    labels = [fields.pop(name, None) for name in ("idempotency_key", "reference")]
    require(not fields, f"the envelope has the unknown fields {sorted(fields)}")
    require(is_active and marker == ledger_marker and bool(payload), "the entry has no envelope")
    return marker + encode_fields(recipients, labels) + payload


def check_statement_entries(statement: Json, positions: range, receipts: Iterator[Json]) -> None:
    """Consumes the statement's entries from `receipts`, which are verified."""
    member_id = statement["member_id"]
    for side in ("sent", "received"):
        last_key = (-1, -1)
        for _ in range(statement[f"{side}_count"]):
            receipt = next(receipts, None)
            require(receipt is not None, f"the statement lacks a {side} entry")
            assert receipt is not None
            if side == "sent":
                parties, key = [receipt["member_id"]], (receipt["stream_id"], receipt["position"])
            else:
                parties = receipt.get("envelope", {}).get("recipients", [])
                key = (0, receipt["position"])
            is_next = member_id in parties and key[1] in positions and key > last_key
            require(is_next, f"position {key[1]} is not the statement's next {side} entry")
            last_key = key
