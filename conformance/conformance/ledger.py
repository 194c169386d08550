"""Downloads the final ledger through `nuvale read`, and recomputes all its hashes."""

from binascii import a2b_base64
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
import orjson

from .cli import Cli
from .configuration import hash_configuration_record
from .encoding import InvalidError, Json, require
from .envelopes import encode_stored_bytes
from .history import Table
from .merkle import build_levels, hash_entry
from .payloads import identify_payloads
from .verifier import parse_time

AUDITOR_KEY = "auditor.key"
CHUNK_HEIGHT = 16
CHUNK_SIZE = 1 << CHUNK_HEIGHT
PAYLOADS_PER_PASS = 512
"""Keeps the arrays of `identify_payloads` in the processor's cache."""
READ_TIMEOUT = "60s"
CONFIGURATION_MEMBER_ID = -1
LEAF = np.dtype(
    [
        ("member_id", "i8"),
        ("stream_id", "u4"),
        ("sequence", "i8"),
        ("counter", "u8"),
        ("is_generated", "?"),
    ]
)


class EnvelopedEntry(NamedTuple):
    position: int
    salt: bytes
    recipients: list[int]
    idempotency_key: str | None
    reference: str | None


@dataclass
class NodeCopy:
    final_line: Json
    """The checkpoint and certificate at the end of the node's `nuvale read`."""
    evidence: list[Json]
    differing_chunk_starts: list[int]


@dataclass
class Ledger:
    leaves: Table
    levels: list[bytes]
    sampled_payloads: dict[int, bytes]
    """The payloads of stream 0, which `nuvale bench` never uses, by position."""
    enveloped_entries: list[EnvelopedEntry]
    copies: dict[int, NodeCopy]
    recorded_leaves: dict[int, Json]
    """The configuration records, and the entries that are not of `nuvale bench`, by position."""
    block_times_ms: dict[int, int]
    """The block times of those entries."""

    def group_positions_by_stream(self) -> dict[tuple[int, int], Table]:
        positions = np.flatnonzero(self.leaves["member_id"] != CONFIGURATION_MEMBER_ID)
        keys = (self.leaves["member_id"] << 32 | self.leaves["stream_id"])[positions]
        groups = group_values(keys, positions)
        return {divmod(key, 1 << 32): group for key, group in groups.items()}


def group_values(keys: Table, values: Table) -> dict[int, Table]:
    """Groups `values` by `keys`, and keeps their order within each group."""
    order = np.argsort(keys, kind="stable")
    unique_keys, starts = np.unique(keys[order], return_index=True)
    return dict(zip(unique_keys.tolist(), np.split(values[order], starts[1:]), strict=False))


def download_ledger(
    cli: Cli, ledger_id: str, node_ids: list[int], hash_key: str, executor: Executor
) -> Ledger:
    """Reads each payload from one node, and each leaf hash from every node with `hash_key`."""
    final_lines = [
        orjson.loads(cli.fetch_lines(AUDITOR_KEY, "read", "--node", node_id, "--count", 1)[-1])
        for node_id in node_ids
    ]
    size = max(line["checkpoint"]["size"] for line in final_lines)
    starts = range(0, size, CHUNK_SIZE)
    download = partial(download_chunk, cli, ledger_id, node_ids, hash_key, size)
    chunks = list(executor.map(download, starts))
    levels = [
        b"".join(chunk.levels[height] for chunk in chunks if height < len(chunk.levels))
        for height in range(CHUNK_HEIGHT + 1)
    ]
    copies = {}
    for node_id, final_line in zip(node_ids, final_lines, strict=True):
        lines = cli.fetch_lines(AUDITOR_KEY, "evidence", "--node", node_id)
        differing = [chunk.start for chunk in chunks if node_id in chunk.differing_node_ids]
        copies[node_id] = NodeCopy(final_line, list(map(orjson.loads, lines)), differing)
    recorded_leaves = {leaf["position"]: leaf for it in chunks for leaf in it.recorded_leaves}
    return Ledger(
        np.concatenate([np.empty(0, LEAF), *(chunk.leaves for chunk in chunks)]),
        levels[:-1] + build_levels(levels[-1]),
        {position: payload for chunk in chunks for position, payload in chunk.sampled_payloads},
        [entry for chunk in chunks for entry in chunk.enveloped_entries],
        copies,
        recorded_leaves,
        download_block_times(cli, recorded_leaves),
    )


def download_block_times(cli: Cli, leaves: dict[int, Json]) -> dict[int, int]:
    times_ms = {}
    for member_id in {leaf["member_id"] for leaf in leaves.values() if "member_id" in leaf}:
        options = "--member", member_id, "--timeout", READ_TIMEOUT
        for row in map(orjson.loads, cli.fetch_lines(AUDITOR_KEY, "export", *options)):
            if row["position"] in leaves:
                times_ms[row["position"]] = parse_time(row["recorded_at"])
    return times_ms


@dataclass
class Chunk:
    start: int
    leaves: Table
    levels: list[bytes]
    sampled_payloads: list[tuple[int, bytes]]
    enveloped_entries: list[EnvelopedEntry]
    recorded_leaves: list[Json]
    differing_node_ids: list[int]


def download_chunk(
    cli: Cli, ledger_id: str, node_ids: list[int], hash_key: str, size: int, start: int
) -> Chunk:
    count = min(CHUNK_SIZE, size - start)

    def read_lines(key: str, node_id: int) -> list[bytes]:
        options = "--node", node_id, "--min-size", size, "--timeout", READ_TIMEOUT
        lines = cli.fetch_lines(key, "read", "--from", start, "--count", count, *options)[:-1]
        require(len(lines) == count, f"node {node_id} sent {len(lines)} of {count} leaves")
        return lines

    source_index = start // CHUNK_SIZE % len(node_ids)
    chunk = parse_chunk(ledger_id, start, read_lines(AUDITOR_KEY, node_ids[source_index]))
    for node_id in node_ids:
        hashes = "".join(
            [orjson.loads(line)["leaf_hash"] for line in read_lines(hash_key, node_id)]
        )
        if bytes.fromhex(hashes) != chunk.levels[0]:
            chunk.differing_node_ids.append(node_id)
    return chunk


def parse_chunk(ledger_id: str, start: int, lines: list[bytes]) -> Chunk:
    rows, hashes, payloads, sampled_payloads, enveloped_entries = [], [], [], [], []
    for position, line in enumerate(lines, start):
        leaf = orjson.loads(line)
        if leaf["position"] != position:
            raise InvalidError(f"the read has position {leaf['position']} in place of {position}")
        if "configuration_record" in leaf:
            rows.append((CONFIGURATION_MEMBER_ID, 0, 0, 0, False))
            hashes.append(hash_configuration_record(leaf["configuration_record"]))
            payloads.append(b"\0")
            continue
        payload = a2b_base64(leaf["payload_base64"])
        rows.append((leaf["member_id"], leaf["stream_id"], leaf["sequence"], 0, False))
        if fields := leaf.get("envelope"):
            hashes.append(hash_entry(leaf, encode_stored_bytes(leaf, ledger_id, 0)))
            labels = fields.get("idempotency_key"), fields.get("reference")
            salt = bytes.fromhex(leaf["salt"])
            enveloped_entries.append(EnvelopedEntry(position, salt, fields["recipients"], *labels))
        else:
            hashes.append(hash_entry(leaf, payload))
        payloads.append(payload)
        if leaf["stream_id"] == 0:
            sampled_payloads.append((position, payload))
    leaves = np.array(rows, LEAF)
    for index in range(0, len(leaves), PAYLOADS_PER_PASS):
        part = slice(index, index + PAYLOADS_PER_PASS)
        leaves["counter"][part], leaves["is_generated"][part] = identify_payloads(payloads[part])
    recorded = [orjson.loads(lines[index]) for index in np.flatnonzero(~leaves["is_generated"])]
    levels = build_levels(b"".join(hashes))
    return Chunk(start, leaves, levels, sampled_payloads, enveloped_entries, recorded, [])
