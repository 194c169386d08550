"""The Borsh encoding of JSON values, with the schemas of docs/reference/formats.md."""

import hashlib
import json
from collections.abc import Callable
from typing import Any

Json = Any
Encoder = Callable[[Json], bytes]


class InvalidError(Exception):
    """A value does not verify."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise InvalidError(message)


def parse_json(text: str | bytes) -> Json:
    def build_object(pairs: list[tuple[str, Json]]) -> Json:
        value = dict(pairs)
        require(len(value) == len(pairs), "an object repeats a field")
        return value

    return json.loads(text, object_pairs_hook=build_object)


def define_integer(byte_count: int) -> Encoder:
    def encode(value: Json) -> bytes:
        is_valid = type(value) is int and 0 <= value < 1 << 8 * byte_count
        require(is_valid, f"{value!r} is not an unsigned integer of {byte_count} bytes")
        return int.to_bytes(value, byte_count, "little")

    return encode


def define_bytes(byte_count: int) -> Encoder:
    def encode(value: Json) -> bytes:
        decoded = bytes.fromhex(value)
        is_valid = len(value) == 2 * len(decoded) == 2 * byte_count
        require(is_valid, f"{value!r} does not have {byte_count} bytes")
        return decoded

    return encode


def define_list(item: Encoder) -> Encoder:
    def encode(values: Json) -> bytes:
        require(type(values) is list, f"{values!r} is not an array")
        return U32(len(values)) + b"".join(map(item, values))

    return encode


def define_option(item: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + item(value)


def define_structure(**fields: Encoder) -> Encoder:
    def encode(value: Json) -> bytes:
        # A field that no signature covers could state anything.
        different_names = sorted(value.keys() ^ fields.keys())
        require(not different_names, f"the fields {different_names} are missing or unknown")
        return b"".join(encode_field(value[name]) for name, encode_field in fields.items())

    return encode


def define_union(**variants: Encoder) -> Encoder:
    def encode(value: Json) -> bytes:
        ((name, fields),) = value.items()
        return U8(list(variants).index(name)) + variants[name](fields)

    return encode


def encode_boolean(value: Json) -> bytes:
    require(type(value) is bool, f"{value!r} is not a boolean")
    return U8(int(value))


def encode_string(value: Json) -> bytes:
    return U32(len(value.encode())) + str.encode(value)


U8, U16, U32, U64 = map(define_integer, (1, 2, 4, 8))
SALT, DIGEST, SIGNATURE = map(define_bytes, (16, 32, 64))
NODES = define_list(
    define_structure(
        id=U16,
        peer_address=encode_string,
        client_address=encode_string,
        enclave_key=DIGEST,
        host_key=DIGEST,
    )
)
CLIENTS = define_list(define_structure(id=U32, key=DIGEST))
CHECKPOINT = define_structure(size=U64, root=DIGEST)
CERTIFIER_FIELDS = {
    "format_version": U8,
    "test_ledger": encode_boolean,
    "commit_rule": lambda name: U8(["hybrid", "enclave-only"].index(name)),
    "max_faulty": U16,
    "limits": define_structure(max_entry_bytes=U32, max_streams_per_member=U32),
    "nodes": NODES,
    "standby_nodes": NODES,
    "operators": CLIENTS,
}
KEYED_STREAMS = define_structure(first_stream_id=U32, generation_length=U32)
KEYED_STREAM_COUNT = 1024
DEFAULT_KEYED_STREAMS = {"first_stream_id": 4_294_966_271, "generation_length": 1 << 20}
COMPLETE_MEMBER = define_structure(
    id=U32,
    name=define_option(encode_string),
    key=DIGEST,
    second_key=define_option(DIGEST),
    read_keys=define_list(DIGEST),
    suspended_keys=define_list(DIGEST),
)


def complete_member(member: Json) -> Json:
    """Adds the fields that TOML and JSON may omit."""
    return {"name": None, "second_key": None, "read_keys": [], "suspended_keys": []} | member


def encode_member(member: Json) -> bytes:
    return COMPLETE_MEMBER(complete_member(member))


def complete_configuration(configuration: Json) -> Json:
    """Adds the defaults that TOML and JSON may omit."""
    if configuration["format_version"] >= 3:
        stated = configuration.get("keyed_streams", {})
        configuration = configuration | {"keyed_streams": DEFAULT_KEYED_STREAMS | stated}
    return {"standby_nodes": [], "auditors": [], "members": []} | configuration


def encode_configuration(configuration: Json, encode_members: Encoder) -> bytes:
    """Version 1 ignores `encode_members`."""
    members = CLIENTS if configuration["format_version"] == 1 else encode_members
    fields = CERTIFIER_FIELDS | {"auditors": CLIENTS, "members": members}
    if configuration["format_version"] >= 3:
        fields["keyed_streams"] = KEYED_STREAMS
    return define_structure(**fields)(complete_configuration(configuration))


BLOCK_ID = define_structure(view=U64, height=U64, digest=DIGEST)
HEADER = define_structure(
    format_version=U8,
    ledger_id=DIGEST,
    epoch=U64,
    view=U64,
    height=U64,
    parent=DIGEST,
    batch_list_digest=DIGEST,
    checkpoint=CHECKPOINT,
    prepared=define_structure(height=U64, digest=DIGEST, checkpoint=CHECKPOINT),
    timestamp_ms=U64,
)
STATEMENT = define_union(
    proposal=BLOCK_ID,
    vote=BLOCK_ID,
    report=define_structure(view=U64, last_vote=define_option(BLOCK_ID)),
    view_start=define_structure(view=U64, base_height=U64, base_digest=DIGEST),
)
CERTIFICATE = define_structure(
    header=HEADER, votes=define_list(define_structure(node_id=U16, signature=SIGNATURE))
)
SIGNED_STATEMENT = define_structure(node_id=U16, statement=STATEMENT, signature=SIGNATURE)
# These have no binary form that is signed. Encoding one checks its fields and their types.
EVIDENCE = define_structure(
    node_id=U16,
    kind=encode_string,
    epoch=U64,
    first=SIGNED_STATEMENT,
    second=SIGNED_STATEMENT,
    headers=define_list(HEADER),
)
HEADER_LINE = define_structure(headers=define_list(HEADER))
CUTOFF_PROOF = define_structure(
    cutoff=encode_string,
    checkpoint=CHECKPOINT,
    epoch=U64,
    signatures=define_list(define_structure(node_id=U16, signature=SIGNATURE)),
)
MEMBER_STATEMENT = define_structure(
    member_id=U32,
    sent_count=U64,
    received_count=U64,
    until=CUTOFF_PROOF,
    epoch=U64,
    signatures=define_list(define_structure(node_id=U16, signature=SIGNATURE)),
)
RECEIPT = define_structure(
    position=U64,
    member_id=U32,
    stream_id=U32,
    sequence=U64,
    salt=SALT,
    payload_base64=encode_string,
    inclusion_proof=define_list(DIGEST),
    certificate=CERTIFICATE,
)


def tag_message(name: str, *parts: bytes) -> bytes:
    return b"nuvale/1/" + name.encode() + b"\0" + b"".join(parts)


def hash_message(name: str, *parts: bytes) -> str:
    return hashlib.sha256(tag_message(name, *parts)).hexdigest()


def compute_block_id(header: Json) -> Json:
    digest = hash_message("header", HEADER(header))
    return {"view": header["view"], "height": header["height"], "digest": digest}
