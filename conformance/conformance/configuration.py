"""The signed and the stored encoding of a configuration and of its change."""

import hashlib

from .encoding import (
    CERTIFICATE,
    CERTIFIER_FIELDS,
    CHECKPOINT,
    DIGEST,
    SIGNATURE,
    U32,
    U64,
    Encoder,
    Json,
    complete_member,
    define_list,
    define_option,
    define_structure,
    encode_configuration,
    encode_member,
)
from .merkle import verify_inclusion

CERTIFIER_SPAN = define_structure(
    first_epoch=U64, first_genesis_digest=DIGEST, last_genesis_digest=DIGEST
)
MEMBER_SUMMARY = define_structure(
    size=U64,
    root=DIGEST,
    proved=define_list(
        define_structure(index=U64, member=encode_member, inclusion_proof=define_list(DIGEST))
    ),
)


def hash_member(member: Json) -> bytes:
    return hashlib.sha256(b"\0\1\2" + encode_member(member)).digest()


def hash_tree(hashes: list[bytes]) -> bytes:
    if len(hashes) < 2:
        return hashes[0] if hashes else hashlib.sha256().digest()
    split = 1 << (len(hashes) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + hash_tree(hashes[:split]) + hash_tree(hashes[split:])).digest()


def encode_member_root(members: Json) -> bytes:
    """`members` is the list, or its summary, whose inclusion proofs this verifies."""
    if isinstance(members, list):
        return U64(len(members)) + hash_tree([hash_member(member) for member in members])
    MEMBER_SUMMARY({"proved": []} | members)
    checkpoint = {"size": members["size"], "root": members["root"].lower()}
    for item in members.get("proved", []):
        verify_inclusion(
            hash_member(item["member"]), item["index"], item["inclusion_proof"], checkpoint
        )
    return CHECKPOINT(checkpoint)


def list_members(configuration: Json) -> list[Json]:
    """The members that `configuration` lists or proves."""
    members = configuration["members"]
    if not isinstance(members, list):
        members = [item["member"] for item in members.get("proved", [])]
    return [complete_member(member) for member in members]


def encode_signed_configuration(configuration: Json) -> bytes:
    return encode_configuration(configuration, encode_member_root)


def encode_certifiers(configuration: Json) -> bytes:
    return b"".join(encode(configuration[name]) for name, encode in CERTIFIER_FIELDS.items())


def define_change(encode_members: Encoder) -> Encoder:
    def encode(change: Json) -> bytes:
        fields = {
            "ledger_id": DIGEST,
            "epoch": U64,
            "previous_configuration_digest": DIGEST,
            "configuration": lambda value: encode_configuration(value, encode_members),
        }
        if change["configuration"]["format_version"] > 1:
            fields["certifiers"] = define_option(CERTIFIER_SPAN)
            change = {"certifiers": None} | change
        return define_structure(**fields)(change)

    return encode


SIGNATURES = define_list(define_structure(operator_id=U32, signature=SIGNATURE))
SIGNED_CHANGE = define_change(encode_member_root)
SIGNED_RECORD = define_structure(change=SIGNED_CHANGE, signatures=SIGNATURES)
STORED_RECORD = define_structure(
    change=define_change(lambda members: b"\1" + define_list(encode_member)(members)),
    signatures=SIGNATURES,
)
EPOCH_PROOF = define_structure(
    record=SIGNED_RECORD, inclusion_proof=define_list(DIGEST), certificate=CERTIFICATE
)


def hash_configuration_record(record: Json) -> bytes:
    return hashlib.sha256(b"\0\1\1" + SIGNED_RECORD(record)).digest()
