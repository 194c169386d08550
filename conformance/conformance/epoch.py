"""One epoch's configuration, with its quorums and signature checks."""

import re
import unicodedata
from dataclasses import dataclass
from itertools import pairwise

from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .configuration import encode_certifiers, encode_signed_configuration, list_members
from .encoding import (
    CHECKPOINT,
    DEFAULT_KEYED_STREAMS,
    DIGEST,
    KEYED_STREAM_COUNT,
    SIGNATURE,
    U64,
    InvalidError,
    Json,
    hash_message,
    require,
)
from .merkle import EMPTY_CHECKPOINT

CLIENT_LISTS = ("operators", "auditors", "members")
NODE_LISTS = ("nodes", "standby_nodes")
ADDRESS = re.compile(r"[A-Za-z0-9.\-_:\[\]]+:([0-9]{1,5})")


def hash_configuration(configuration: Json) -> str:
    return hash_message("configuration", encode_signed_configuration(configuration))


def is_recovery(proof: Json) -> bool:
    return bool(proof["certificate"]["header"]["view"] == 0)


def start_span(ledger_id: str, number: int, configuration: Json, checkpoint: Json) -> Json:
    fields = DIGEST(ledger_id), U64(number), DIGEST(hash_configuration(configuration))
    digest = hash_message("genesis", *fields, CHECKPOINT(checkpoint))
    return {"first_epoch": number, "first_genesis_digest": digest, "last_genesis_digest": digest}


@dataclass(frozen=True)
class Epoch:
    configuration: Json
    genesis_checkpoint: Json
    # What the change that ends the epoch states as `certifiers`, from version 2 on.
    span: Json
    # None for the genesis.
    starting_proof: Json = None

    @classmethod
    def from_genesis(cls, configuration: Json) -> "Epoch":
        ledger_id = hash_configuration(configuration)
        span = start_span(ledger_id, 0, configuration, EMPTY_CHECKPOINT)
        return cls(configuration, EMPTY_CHECKPOINT, span)

    def derive_next_epoch(self, proof: Json, configuration: Json, checkpoint: Json) -> "Epoch":
        change = proof["record"]["change"]
        span = start_span(change["ledger_id"], change["epoch"], configuration, checkpoint)
        has_same_certifiers = encode_certifiers(configuration) == encode_certifiers(
            self.configuration
        )
        if change.get("certifiers") and proof["record"]["signatures"] and has_same_certifiers:
            span = self.span | {"last_genesis_digest": span["last_genesis_digest"]}
        return Epoch(configuration, checkpoint, span, proof)

    def get_number(self) -> int:
        return int(self.starting_proof["record"]["change"]["epoch"]) if self.starting_proof else 0

    def may_precede(self, proof: Json) -> bool:
        """Whether `proof` may start the next known epoch."""
        change = proof["record"]["change"]
        stated = change.get("certifiers")
        expected = self.span if self.configuration["format_version"] > 1 else None
        if change["epoch"] == self.get_number() + 1:
            has_digest = change["previous_configuration_digest"] == self.compute_digest()
            return bool(has_digest and stated == expected)
        is_inside_span = self.span["first_epoch"] < self.get_number()
        if is_recovery(proof) or (is_inside_span and is_recovery(self.starting_proof)):
            return False
        names = "first_epoch", "first_genesis_digest"
        return bool(stated and expected and all(stated[name] == expected[name] for name in names))

    def compute_digest(self) -> str:
        return hash_configuration(self.configuration)

    def get_quorum(self) -> int:
        return (len(self.configuration["nodes"]) + int(self.configuration["max_faulty"]) + 2) // 2

    def get_fast_quorum(self) -> int:
        node_count, quorum = len(self.configuration["nodes"]), self.get_quorum()
        if self.configuration["commit_rule"] == "enclave-only":
            return node_count // 2 + 1
        if self.configuration["format_version"] >= 2:
            return quorum
        return max(quorum, node_count + int(self.configuration["max_faulty"]) - (quorum + 1) // 2)

    def get_operator_quorum(self) -> int:
        operator_count = len(self.configuration["operators"])
        faulty_count = min(int(self.configuration["max_faulty"]), (operator_count - 1) // 3)
        return (operator_count + faulty_count + 2) // 2

    def get_enclave_keys(self) -> dict[int, str]:
        return {node["id"]: node["enclave_key"] for node in self.configuration["nodes"]}

    def get_host_keys(self) -> dict[int, str]:
        return {node["id"]: node["host_key"] for node in self.configuration["nodes"]}

    def get_operator_keys(self) -> dict[int, str]:
        return {operator["id"]: operator["key"] for operator in self.configuration["operators"]}


def is_ascending(values: list[int]) -> bool:
    return all(left < right for left, right in pairwise(values))


def verify_signatures(
    keys: dict[int, str], message: bytes, signatures: list[Json], id_field: str = "node_id"
) -> None:
    """Verifies under RFC 8032, which may reject a crafted signature that ZIP 215 accepts."""
    signer_ids = [item[id_field] for item in signatures]
    require(is_ascending(signer_ids), f"the signers {signer_ids} do not ascend strictly")
    for signer_id, item in zip(signer_ids, signatures, strict=True):
        require(signer_id in keys, f"{id_field} {signer_id} may not sign")
        try:
            VerifyKey(DIGEST(keys[signer_id])).verify(message, SIGNATURE(item["signature"]))
        except BadSignatureError:
            raise InvalidError(f"the signature of {id_field} {signer_id} is invalid") from None


def is_valid_address(address: str) -> bool:
    match = ADDRESS.fullmatch(address)
    return match is not None and len(address) <= 260 and 0 < int(match[1]) < 1 << 16


def list_member_keys(member: Json) -> list[bytes]:
    keys = [member["key"], member["second_key"], *member["read_keys"]]
    return [DIGEST(key) for key in keys if key is not None]


def is_valid_member(member: Json) -> bool:
    name, suspended_keys = member["name"], [DIGEST(key) for key in member["suspended_keys"]]
    has_valid_name = name is None or (
        1 <= len(name.encode()) <= 140
        and name == name.strip()
        and all(unicodedata.category(character) != "Cc" for character in name)
    )
    suspended_count = len(set(suspended_keys) & set(list_member_keys(member)))
    has_valid_keys = len(member["read_keys"]) <= 2 and suspended_count == len(suspended_keys)
    return has_valid_name and has_valid_keys


def validate_configuration(configuration: Json) -> None:
    members = list_members(configuration)
    configuration = configuration | {"members": members}
    names = [member["name"] for member in members if member["name"] is not None]
    nodes = [node for name in NODE_LISTS for node in configuration[name]]
    clients = [client for name in CLIENT_LISTS for client in configuration[name]]
    keys = [DIGEST(node[name]) for node in nodes for name in ("enclave_key", "host_key")]
    keys += [DIGEST(client["key"]) for client in clients]
    keys += [key for member in members for key in list_member_keys(member)[1:]]
    addresses = [node[name] for node in nodes for name in ("peer_address", "client_address")]
    unique_values = [node["id"] for node in nodes] + keys + addresses
    id_lists = [[item["id"] for item in configuration[name]] for name in NODE_LISTS + CLIENT_LISTS]
    voter_count, limits = len(configuration["nodes"]), configuration["limits"]
    keyed_streams = configuration.get("keyed_streams", DEFAULT_KEYED_STREAMS)
    generation_length = keyed_streams["generation_length"]
    max_generation_length = DEFAULT_KEYED_STREAMS["generation_length"]
    min_generation_length = 1 if configuration["test_ledger"] else max_generation_length
    conditions = {
        "format_version": configuration["format_version"] in (1, 2, 3),
        "order of IDs": all(map(is_ascending, id_lists)),
        "uniqueness": len(set(unique_values)) == len(unique_values),
        "members": all(map(is_valid_member, members)) and len(set(names)) == len(names),
        "node count": voter_count >= 4 and len(nodes) <= 256,
        "client count": 2 <= len(configuration["operators"]) <= 256 and len(clients) <= 20_000,
        "max_faulty": 3 * configuration["max_faulty"] < voter_count,
        "max_entry_bytes": 1 <= limits["max_entry_bytes"] <= 1_000_000,
        "max_streams_per_member": 1 <= limits["max_streams_per_member"] <= 65_536,
        "first_stream_id": keyed_streams["first_stream_id"] + KEYED_STREAM_COUNT < 1 << 32,
        "generation_length": min_generation_length <= generation_length <= max_generation_length,
        "addresses": all(map(is_valid_address, addresses)),
        "keys": all(map(crypto_core_ed25519_is_valid_point, keys)),
        "commit_rule": configuration["commit_rule"] == "hybrid" or configuration["test_ledger"],
    }
    for name, condition in conditions.items():
        require(condition, f"the configuration breaks the rule on {name}")
