"""The published vectors of format version 3 follow docs/reference/formats.md."""

import copy
import hashlib
import io
import json
import struct

import pytest
from nacl.signing import VerifyKey

from conformance.encoding import (
    DIGEST,
    HEADER,
    U16,
    U32,
    U64,
    InvalidError,
    hash_message,
    tag_message,
)
from conformance.epoch import validate_configuration
from conformance.merkle import hash_entry
from conformance.verifier import Verifier

from support import REPOSITORY

VECTORS = json.loads((REPOSITORY / "crates/types/tests/vectors.json").read_text())
READ_VERSION_FLAG = 1 << 31


def load_activated_verifier() -> Verifier:
    verifier = Verifier(VECTORS["configuration"])
    verifier.verify_epoch_proofs(VECTORS["version_3_receipt"])
    return verifier


def verify_keyed_submission(verifier: Verifier, encoded: bytes) -> tuple[bytes, list[str]]:
    """Returns what a batch's digest covers of the submission, and its key digests."""
    reader, epoch = io.BytesIO(encoded), verifier.epochs[1]
    header, count_bytes, signature = map(reader.read, (64, 4, 64))
    member_id, stream_id, first_sequence, _, salt = struct.unpack("<IIQ32s16s", header)
    assert 0 <= stream_id - epoch.configuration["keyed_streams"]["first_stream_id"] < 1024
    leaf_hashes, key_digests = [], []
    for index in range(int.from_bytes(count_bytes, "little") - READ_VERSION_FLAG):
        payload = reader.read(int.from_bytes(reader.read(4), "little"))
        sequence = first_sequence + index
        entry = {"member_id": member_id, "stream_id": stream_id, "sequence": sequence}
        entry["salt"] = hashlib.sha256(salt + U64(sequence)).hexdigest()[:32]
        leaf_hashes.append(hash_entry(entry, payload))
        key = payload[18 : 18 + payload[17]]
        key_digests.append(
            hashlib.sha256(b"nuvale/2/key\0" + U32(member_id) + key).hexdigest()[:32]
        )
    read_version = reader.read()
    assert read_version == DIGEST(epoch.span["last_genesis_digest"]) + U64(1)
    digest = DIGEST(
        hash_message("submission-content", header, count_bytes, *leaf_hashes, read_version)
    )
    member_key = VerifyKey(DIGEST(VECTORS["configuration"]["members"][member_id]["key"]))
    member_key.verify(tag_message("submission", DIGEST(verifier.ledger_id), digest), signature)
    return digest + signature, key_digests


def test_a_header_covers_the_read_versions_and_the_skip_list() -> None:
    verifier, vector = load_activated_verifier(), VECTORS["version_3_block"]
    submissions = list(map(bytes.fromhex, vector["submissions_hex"]))
    first, second = (verify_keyed_submission(verifier, encoded) for encoded in submissions)
    assert first[1] == vector["first_key_digests"]
    assert first[1][1] == second[1][0]

    batch_prefix = U64(1) + U16(3) + U64(5) + U32(0) + U32(2)
    assert bytes.fromhex(vector["batch_hex"]) == batch_prefix + b"".join(submissions)
    batch_list = U32(1) + DIGEST(hash_message("batch", batch_prefix, first[0], second[0]))
    skip_list = U32(1) + b"\2"
    assert vector["header"]["batch_list_digest"] == hash_message(
        "batch-list", batch_list, skip_list
    )
    block, prefix = bytes.fromhex(vector["block_hex"]), HEADER(vector["header"]) + batch_list
    assert (block[: len(prefix)], block[len(prefix) + 64 :]) == (prefix, b"\0" + skip_list)


@pytest.mark.parametrize(
    ("name", "value", "is_test_ledger"),
    [
        ("first_stream_id", 4_294_966_272, True),
        ("generation_length", 0, True),
        ("generation_length", (1 << 20) + 1, True),
        ("generation_length", 1000, False),
    ],
)
def test_keyed_streams_have_limits(name: str, value: int, is_test_ledger: bool) -> None:
    configuration = copy.deepcopy(load_activated_verifier().epochs[1].configuration)
    configuration["test_ledger"] = is_test_ledger
    validate_configuration(configuration)
    configuration["keyed_streams"][name] = value
    with pytest.raises(InvalidError, match=name):
        validate_configuration(configuration)
