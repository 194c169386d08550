"""Verifies a file of receipts, reads and evidence, and finds what it leaves unproved."""

import codecs
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from .configuration import hash_configuration_record
from .encoding import CHECKPOINT, DIGEST, U64, InvalidError, Json, parse_json, require
from .lists import ListChecker, Stream
from .merkle import verify_range
from .verifier import Verifier, normalize_hexadecimal

ENTRY_FIELDS = {"member_id", "stream_id", "sequence", "salt", "payload_base64"}
STATEMENT_MARKER = b"\t\t "


@dataclass
class Summary:
    line_count: int = 0
    hash_only_count: int = 0
    gaps: list[tuple[Stream, int, int]] = field(default_factory=list)
    """Each with its first and its last missing index."""


def verify_file(verifier: Verifier, file: Iterable[bytes]) -> Summary:
    """Raises `InvalidError` if a line is invalid or a list is incomplete."""
    summary, checker = Summary(), ListChecker()
    indexes: dict[Stream, set[int]] = defaultdict(set)
    leaves: list[Json] = []
    statements: list[Json] = []

    def parse_lines() -> Iterator[tuple[bytes, Json]]:
        lines = (it.removeprefix(codecs.BOM_UTF8) for chunk in file for it in chunk.splitlines())
        for line in filter(bytes.strip, lines):
            document = parse_json(line)
            require(isinstance(document, dict), "a line is not an object")
            summary.line_count += 1
            yield line, document

    documents = parse_lines()
    first_is_statement = None
    for line, document in documents:
        if first_is_statement is None:
            first_is_statement = "statement" in document
        is_uniform = first_is_statement == ("statement" in document)
        require(is_uniform, "a file with a statement has a line that is no part of one")
        require(not line.startswith(STATEMENT_MARKER), "a statement lacks its first line")
        if "checkpoint" in document and "cutoff" not in document:
            verify_read(verifier, leaves, document)
            summary.hash_only_count += sum(len(leaf) == 2 for leaf in leaves)
            indexes[None].update(leaf["position"] for leaf in leaves)
            for leaf in leaves:
                if "sequence" in leaf:
                    indexes[leaf["member_id"], leaf["stream_id"]].add(leaf["sequence"])
            checker.record_line(line, None, None)
            leaves = []
        elif "leaf_hash" in document and "certificate" not in document:
            U64(document.get("position"))
            checker.record_line(line, None, document["position"])
            leaves.append(document)
        else:
            require(not leaves, "no checkpoint line follows the leaves of a read")
            verifier.verify_document(document, (following for _, following in documents))
            if "statement" in document:
                statements.append(document["statement"])
            if "sequence" in document:
                stream = document["member_id"], document["stream_id"]
                checker.record_line(line, stream, document["sequence"])
                checker.record_position(document["position"])
                indexes[stream].add(document["sequence"])
    require(not leaves, "no checkpoint line follows the leaves of a read")
    checker.check_completeness()
    summary.gaps += check_statement_ranges(statements)
    for key, values in indexes.items():
        pairs = pairwise(sorted(values))
        summary.gaps += [(key, left + 1, right - 1) for left, right in pairs if right - left > 1]
    return summary


def check_statement_ranges(statements: list[Json]) -> list[tuple[Stream, int, int]]:
    """Returns the gaps between the positions of valid statements."""
    require(len({it["member_id"] for it in statements}) <= 1, "statements of several members")
    ledger_start = {"cutoff": "", "checkpoint": {"size": 0}}
    cutoffs = [(it.get("since", ledger_start), it["until"]) for it in statements]
    times = [(since["cutoff"], until["cutoff"]) for since, until in cutoffs]
    sizes = [(since["checkpoint"]["size"], until["checkpoint"]["size"]) for since, until in cutoffs]
    times, sizes = (sorted(it for it in ranges if it[0] < it[1]) for ranges in (times, sizes))
    for ranges in times, sizes:
        require(all(left[1] <= right[0] for left, right in pairwise(ranges)), "statements overlap")
    return [(None, left[1], right[0] - 1) for left, right in pairwise(sizes) if left[1] < right[0]]


def verify_read(verifier: Verifier, leaves: list[Json], last_line: Json) -> None:
    try:
        last_line = normalize_hexadecimal(last_line)
        known_names = {"checkpoint", "certificate", "range_proof", "epoch_proofs"}
        require(last_line.keys() <= known_names, "the checkpoint line has an unknown field")
        verifier.verify_attached_proofs(last_line)
        checkpoint = verifier.verify_certificate(last_line["certificate"])
        is_committed = CHECKPOINT(last_line["checkpoint"]) == CHECKPOINT(checkpoint)
        require(is_committed, "the certificate does not commit `checkpoint`")
        proof = last_line.get("range_proof", [])
        if not leaves:
            require(proof == [], "no leaf precedes range_proof")
            return
        start = leaves[0]["position"]
        positions = [leaf["position"] for leaf in leaves]
        require(positions == list(range(start, start + len(leaves))), "the positions have a gap")
        verify_range(start, [verify_leaf_hash(verifier, it) for it in leaves], proof, checkpoint)
    except (AttributeError, KeyError, TypeError, ValueError, struct.error) as error:
        raise InvalidError(f"the read is malformed: {error!r}") from error


def verify_leaf_hash(verifier: Verifier, leaf: Json) -> bytes:
    """Returns `leaf_hash`, which must be the hash of the content if the line has any."""
    leaf_hash, content_names = DIGEST(leaf["leaf_hash"]), leaf.keys() - {"position", "leaf_hash"}
    if content_names - {"envelope"} == ENTRY_FIELDS:
        content_hash = verifier.hash_entry_line(leaf)
    elif content_names == {"configuration_record"}:
        content_hash = hash_configuration_record(leaf["configuration_record"])
    else:
        require(not content_names, f"a leaf has the unexpected fields {sorted(content_names)}")
        return leaf_hash
    require(content_hash == leaf_hash, f"position {leaf['position']} has another leaf_hash")
    return leaf_hash
