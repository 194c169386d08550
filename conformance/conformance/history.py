"""Reads the history files of `nuvale bench`, as docs/reference/benchmarking.md specifies."""

import struct
from array import array
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from .encoding import DEFAULT_KEYED_STREAMS, Json, require

Table = NDArray[Any]

MAGIC = b"nuvale-history\n\1"
CONNECTION_TAG, CERTIFICATE_TAG, APPEND_TAG, READ_TAG, FORK_TAG, INBOX_TAG, LOOKUP_TAG = range(7)
CONNECTION = struct.Struct("<IIIQ")
HEADER = struct.Struct("<B32sQQQ32s32sQ32sQ32sQ32sQ")
VOTE = struct.Struct("<H64s")
READ = struct.Struct("<QQQQ16sQ")
INBOX_PAGE = struct.Struct("<IQQ16s")
LOOKUP = struct.Struct("<QI")
COUNT = struct.Struct("<I")
APPEND = np.dtype(
    [
        ("connection_index", "<u4"),
        ("first_entry_index", "<i8"),
        ("entry_count", "<u4"),
        ("invoked_ns", "<i8"),
        ("completed_ns", "<i8"),
        ("outcome", "u1"),
        # These three are meaningful only if the outcome is COMMITTED.
        ("first_sequence", "<i8"),
        ("first_position", "<i8"),
        ("checkpoint_size", "<i8"),
    ]
)
OUTCOME_OFFSET = 32
MIN_KEYED_STREAM_ID = DEFAULT_KEYED_STREAMS["first_stream_id"]
"""The streams from here on are those of a new ledger's keys, in format versions 2 and 3."""


class Outcome(IntEnum):
    COMMITTED = 0
    REJECTED = 1
    REFUSED = 2
    UNKNOWN = 3


class Connection(NamedTuple):
    member_id: int
    stream_id: int
    first_counter: int


class Read(NamedTuple):
    connection_index: int | None
    invoked_ns: int
    completed_ns: int
    from_position: int
    leaf_count: int
    fingerprint: bytes
    checkpoint_size: int


class InboxPage(NamedTuple):
    member_id: int
    from_position: int
    end_position: int
    fingerprint: bytes


class Lookup(NamedTuple):
    position: int
    found_positions: tuple[int, ...]


@dataclass
class History:
    ledger_id: str
    start_time_s: float | None
    """The Unix time from which the history's times count, if known."""
    appends: Table = field(default_factory=lambda: np.empty(0, APPEND))
    connections: dict[int, Connection] = field(default_factory=dict)
    certificates: set[bytes] = field(default_factory=set)
    reads: list[Read] = field(default_factory=list)
    forks: list[str] = field(default_factory=list)
    inbox_pages: list[InboxPage] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)


def read_history(path: Path) -> History:
    """Reads `path`, and the start time from the file with the suffix `.start`, if it exists."""
    content, start_path = path.read_bytes(), path.with_suffix(".start")
    require(content.startswith(MAGIC), f"{path} is not a history of version 1")
    offset, end = len(MAGIC) + 32, len(content)
    start_time_s = float(start_path.read_text()) if start_path.exists() else None
    history = History(content[len(MAGIC) : offset].hex(), start_time_s)
    # The padding lets a shorter last append be viewed as a whole row.
    content += bytes(APPEND.itemsize)
    append_offsets, committed_bytes = array("q"), APPEND.itemsize
    while offset < end:
        tag, offset = content[offset], offset + 1
        if tag == APPEND_TAG:
            append_offsets.append(offset)
            offset += OUTCOME_OFFSET + 1 if content[offset + OUTCOME_OFFSET] else committed_bytes
        else:
            offset = parse_record(history, tag, content, offset)
    require(offset == end, f"the last record of {path} is incomplete")
    rows = sliding_window_view(np.frombuffer(content, np.uint8), APPEND.itemsize)
    history.appends = rows[np.array(append_offsets, np.int64)].view(APPEND).ravel()
    return history


def parse_record(history: History, tag: int, content: bytes, offset: int) -> int:
    """Adds a record other than an append to `history`, and returns the offset of its end."""
    if tag == CONNECTION_TAG:
        connection_index, *fields = CONNECTION.unpack_from(content, offset)
        history.connections[connection_index] = Connection(*fields)
        return offset + CONNECTION.size
    if tag == READ_TAG:
        reader_index = COUNT.unpack_from(content, offset + 1)[0] if content[offset] else None
        offset += 1 + COUNT.size * content[offset]
        history.reads.append(Read(reader_index, *READ.unpack_from(content, offset)))
        return offset + READ.size
    if tag == CERTIFICATE_TAG:
        vote_count: int = COUNT.unpack_from(content, offset + HEADER.size)[0]
        end = offset + HEADER.size + COUNT.size + vote_count * VOTE.size
        history.certificates.add(content[offset:end])
        return end
    if tag == INBOX_TAG:
        history.inbox_pages.append(InboxPage(*INBOX_PAGE.unpack_from(content, offset)))
        return offset + INBOX_PAGE.size
    if tag == LOOKUP_TAG:
        position, found_count = LOOKUP.unpack_from(content, offset)
        found, offset = struct.Struct(f"<{found_count}Q"), offset + LOOKUP.size
        history.lookups.append(Lookup(position, found.unpack_from(content, offset)))
        return offset + found.size
    require(tag == FORK_TAG, f"the record at byte {offset - 1} has the unknown tag {tag}")
    end = offset + COUNT.size + COUNT.unpack_from(content, offset)[0]
    history.forks.append(content[offset + COUNT.size : end].decode())
    return int(end)


def decode_certificate(encoded: bytes) -> Json:
    values = [
        item.hex() if isinstance(item, bytes) else item for item in HEADER.unpack_from(encoded)
    ]
    names = "format_version", "ledger_id", "epoch", "view", "height", "parent", "batch_list_digest"
    size, root, prepared_height, digest, prepared_size, prepared_root, timestamp_ms = values[7:]
    prepared_checkpoint = {"size": prepared_size, "root": prepared_root}
    header = dict(zip(names, values, strict=False)) | {
        "checkpoint": {"size": size, "root": root},
        "prepared": {
            "height": prepared_height,
            "digest": digest,
            "checkpoint": prepared_checkpoint,
        },
        "timestamp_ms": timestamp_ms,
    }
    pairs = VOTE.iter_unpack(encoded[HEADER.size + COUNT.size :])
    votes = [{"node_id": node_id, "signature": signature.hex()} for node_id, signature in pairs]
    return {"header": header, "votes": votes}


def compute_fingerprint(values: Iterable[tuple[int, bytes]]) -> bytes:
    """Takes each position with its leaf hash or salt."""
    total = sum(int.from_bytes(it[:16], "little") * (2 * position + 1) for position, it in values)
    return (total % (1 << 128)).to_bytes(16, "little")
