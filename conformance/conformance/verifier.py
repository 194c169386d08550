"""Verifies certificates and the proofs built on them, as docs/reference/formats.md says."""

import re
import struct
import tomllib
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from .configuration import (
    EPOCH_PROOF,
    SIGNED_CHANGE,
    STORED_RECORD,
    hash_configuration_record,
)
from .encoding import (
    CHECKPOINT,
    CUTOFF_PROOF,
    DIGEST,
    EVIDENCE,
    HEADER,
    HEADER_LINE,
    MEMBER_STATEMENT,
    RECEIPT,
    STATEMENT,
    U16,
    U32,
    U64,
    InvalidError,
    Json,
    complete_configuration,
    compute_block_id,
    hash_message,
    require,
    tag_message,
)
from .envelopes import check_statement_entries, encode_stored_bytes
from .epoch import Epoch, is_recovery, validate_configuration, verify_signatures
from .merkle import hash_entry, verify_inclusion

MAX_PREPARED_DISTANCE = 64
MAX_EVIDENCE_HEADERS = 1024
MAX_TIME_MS = 253_402_300_799_999
TEXT_FIELDS = {
    "payload_base64",
    "peer_address",
    "client_address",
    "name",
    "idempotency_key",
    "reference",
}
EVIDENCE_STATEMENTS = {
    "conflicting-proposals": ("proposal", "proposal"),
    "conflicting-votes": ("vote", "vote"),
    "conflicting-reports": ("report", "report"),
    "conflicting-view-starts": ("view_start", "view_start"),
    "hidden-vote": ("vote", "report"),
}


class Verifier:
    """Holds the epochs verified so far. Each `verify_*` method raises `InvalidError`."""

    def __init__(self, genesis_configuration: Json) -> None:
        configuration = complete_configuration(genesis_configuration)
        validate_configuration(configuration)
        require(isinstance(configuration["members"], list), "the genesis omits its members")
        # A skipped epoch has the certifiers of the last one before it.
        self.epochs = {0: Epoch.from_genesis(configuration)}
        self.ledger_id = self.epochs[0].compute_digest()
        # By the epoch that their proof starts.
        self._end_headers: dict[int, Json] = {}

    def verify_document(self, document: Json, following: Iterable[Json] = ()) -> None:
        """Verifies a receipt, a cutoff, a statement or evidence, after its epoch proofs.

        Evidence consumes the lines with its omitted headers from `following`, and a statement those
        of its receipts.
        """
        try:
            document = normalize_hexadecimal(document)
            self.verify_attached_proofs(document)
            if "kind" in document:
                self.verify_evidence(document, iter(following))
            elif "statement" in document:
                self.verify_member_statement(document, iter(following))
            elif "cutoff" in document:
                self.verify_cutoff(document)
            else:
                self.verify_receipt(document)
        except (AttributeError, KeyError, TypeError, ValueError, struct.error) as error:
            raise InvalidError(f"the document is malformed: {error!r}") from error

    def verify_receipt(self, receipt: Json) -> None:
        fields = remove_epoch_proofs(receipt)
        if "recorded_at" in fields:
            header = receipt["certificate"]["header"]
            require(header["view"] > 0, "a recovery certificate has no time for recorded_at")
            expected = format_time(header["timestamp_ms"])
            require(fields.pop("recorded_at") == expected, f"recorded_at is not {expected}")
        fields.pop("envelope", None)
        RECEIPT(fields)
        checkpoint = self.verify_certificate(receipt["certificate"])
        leaf_hash = self.hash_entry_line(receipt)
        verify_inclusion(leaf_hash, receipt["position"], receipt["inclusion_proof"], checkpoint)

    def hash_entry_line(self, line: Json) -> bytes:
        epochs = (
            epoch for epoch in self.epochs.values() if epoch.configuration["format_version"] >= 2
        )
        envelope_start = min((epoch.genesis_checkpoint["size"] for epoch in epochs), default=None)
        return hash_entry(line, encode_stored_bytes(line, self.ledger_id, envelope_start))

    def verify_member_statement(self, document: Json, following: Iterator[Json]) -> None:
        (statement,) = remove_epoch_proofs(document).values()
        until, since = statement["until"], statement.get("since")
        MEMBER_STATEMENT({name: value for name, value in statement.items() if name != "since"})
        self.verify_cutoff(until)
        if "since" in statement:
            CUTOFF_PROOF(since)
            self.verify_cutoff(since)
            require(since["cutoff"] <= until["cutoff"], "since is after until")
        number, member_id, end = statement["epoch"], statement["member_id"], until["checkpoint"]
        require(number >= until["epoch"], "the statement is of an earlier epoch than its cutoff")
        start = max(since["checkpoint"]["size"] if since else 0, self._find_member_start(member_id))
        positions, epoch = range(min(start, end["size"]), end["size"]), self._get_epoch(number)
        fields = (
            DIGEST(self.ledger_id),
            U64(number),
            U32(member_id),
            U64(positions.start),
            CHECKPOINT(end),
        )
        counts = U64(statement["sent_count"]), U64(statement["received_count"])
        signatures = statement["signatures"]
        verify_signatures(
            epoch.get_host_keys(), tag_message("entry-counts", *fields, *counts), signatures
        )
        require(len(signatures) > epoch.configuration["max_faulty"], "too few nodes signed")

        def verify_line(line: Json) -> Json:
            self.verify_attached_proofs(line)
            self.verify_receipt(normalize_hexadecimal(line))
            return line

        check_statement_entries(statement, positions, map(verify_line, following))

    def _find_member_start(self, member_id: int) -> int:
        """Where the ID last returned with another key, which only format version 1 allowed."""
        start, last_key, was_listed = 0, None, False
        for _, epoch in sorted(self.epochs.items()):
            if epoch.configuration["format_version"] > 1:
                break
            keys = {member["id"]: member["key"] for member in epoch.configuration["members"]}
            if not was_listed and last_key not in (None, keys.get(member_id, last_key)):
                start = epoch.genesis_checkpoint["size"]
            last_key, was_listed = keys.get(member_id, last_key), member_id in keys
        return start

    def verify_cutoff(self, proof: Json) -> None:
        CUTOFF_PROOF(remove_epoch_proofs(proof))
        number, checkpoint, signatures = proof["epoch"], proof["checkpoint"], proof["signatures"]
        epoch, time_ms = self._get_epoch(number), parse_time(proof["cutoff"])
        fields = DIGEST(self.ledger_id), U64(number), U64(time_ms), CHECKPOINT(checkpoint)
        verify_signatures(epoch.get_host_keys(), tag_message("cutoff", *fields), signatures)
        require(len(signatures) >= epoch.get_quorum(), "too few nodes signed")
        if (next_number := self._find_next_epoch(number)) is not None:
            header, end = (
                self._end_headers[next_number],
                self.epochs[next_number].genesis_checkpoint,
            )
            is_inside = checkpoint["size"] < end["size"] or checkpoint == end
            require(is_inside, f"{checkpoint} is beyond its epoch's end, {end}")
            self._verify_kept_checkpoint(checkpoint, number, checkpoint["size"] + 1)
            is_closed = header["view"] == 0 or time_ms <= header["timestamp_ms"]
            require(is_closed, f"cutoff is after the end of epoch {number}")

    def verify_certificate(self, certificate: Json) -> Json:
        """Returns the checkpoint that `certificate` commits."""
        header = certificate["header"]
        epoch = self._get_epoch(header["epoch"])
        checkpoint = self._verify_votes(certificate, epoch)
        first_size = epoch.genesis_checkpoint["size"]
        require(checkpoint["size"] >= first_size, f"{checkpoint} precedes its epoch")
        if (next_number := self._find_next_epoch(header["epoch"])) is None:
            require(header["view"] > 0, "a recovery certificate needs the next epoch's proof")
        elif checkpoint != (end := self.epochs[next_number].genesis_checkpoint):
            is_inside = header["view"] > 0 and checkpoint["size"] < end["size"]
            require(is_inside, f"{checkpoint} is not before its epoch's end, {end}")
            self._verify_kept_checkpoint(checkpoint, header["epoch"], checkpoint["size"])
        return checkpoint

    def verify_evidence(self, evidence: Json, following: Iterator[Json]) -> None:
        EVIDENCE(remove_epoch_proofs(evidence))
        signed_statements = evidence["first"], evidence["second"]
        for signed in signed_statements:
            require(signed["node_id"] == evidence["node_id"], "a statement has another node_id")
            number = evidence["epoch"]
            self._verify_statement(self._get_epoch(number), number, signed["statement"], [signed])
        names = EVIDENCE_STATEMENTS[evidence["kind"]]
        first, second = (signed_statements[index]["statement"][names[index]] for index in (0, 1))
        if names[1] in ("proposal", "vote"):
            verify_fork(first, second, evidence["headers"], following)
            return
        require(not evidence["headers"], f"{evidence['kind']} takes no headers")
        if evidence["kind"] == "hidden-vote":
            require(is_vote_hidden(first, second), "the report does not hide the vote")
        else:
            encodings = {STATEMENT(signed["statement"]) for signed in signed_statements}
            is_conflict = first["view"] == second["view"] and len(encodings) == 2
            require(is_conflict, "the statements do not conflict")

    def verify_epoch_proofs(self, document: Json) -> None:
        for proof in parse_epoch_proofs(document):
            self._verify_epoch_proof(proof)

    def verify_attached_proofs(self, document: Json) -> None:
        """Like `verify_epoch_proofs`, but stops at a proof that may be of a dropped epoch."""
        for proof in parse_epoch_proofs(document):
            try:
                self._verify_epoch_proof(proof)
            except InvalidError:
                if self._follows_unproved_tail(proof["record"]["change"]["epoch"]):
                    return
                raise

    def _follows_unproved_tail(self, number: int) -> bool:
        proofs = (
            epoch.starting_proof for known, epoch in self.epochs.items() if 0 < known <= number
        )
        return any(
            is_recovery(proof)
            and has_unproved_tail(proof["certificate"]["header"], proof["record"])
            for proof in proofs
        )

    def _verify_epoch_proof(self, proof: Json) -> None:
        record, certificate = proof["record"], proof["certificate"]
        change, number = record["change"], certificate["header"]["epoch"]
        known_number = max(known for known in self.epochs if known <= number)
        epoch = self.epochs[known_number]
        configuration = complete_configuration(change["configuration"])
        is_linked = (change["ledger_id"], change["epoch"]) == (self.ledger_id, number + 1)
        is_linked = is_linked and epoch.may_precede(proof)
        require(is_linked, f"the change does not follow epoch {known_number}")
        validate_configuration(configuration)
        for name in ("test_ledger", "commit_rule"):
            require(configuration[name] == epoch.configuration[name], f"the change alters {name}")
        version_step = configuration["format_version"] - epoch.configuration["format_version"]
        require(version_step >= 0, "the change lowers format_version")
        if keyed_streams := epoch.configuration.get("keyed_streams"):
            is_unchanged = configuration["keyed_streams"] == keyed_streams
            require(is_unchanged, "the change alters keyed_streams")
        leaf_hash = hash_configuration_record(record)
        if is_recovery(proof):
            verify_recovery_header(certificate["header"], record)
        else:
            message = tag_message("configuration-change", SIGNED_CHANGE(change))
            signatures = record["signatures"]
            verify_signatures(epoch.get_operator_keys(), message, signatures, "operator_id")
            require(len(signatures) >= epoch.get_operator_quorum(), "too few operators signed")
        checkpoint = self._verify_votes(certificate, epoch)
        size = checkpoint["size"]
        require(size > epoch.genesis_checkpoint["size"], f"epoch {number} has no leaf")
        verify_inclusion(leaf_hash, size - 1, proof["inclusion_proof"], checkpoint)
        next_epoch = epoch.derive_next_epoch(proof, configuration, checkpoint)
        next_number = self._find_next_epoch(number)
        if next_number == number + 1:
            known = self.epochs[number + 1]
            ends = [
                (item.compute_digest(), item.genesis_checkpoint) for item in (known, next_epoch)
            ]
            require(ends[0] == ends[1], f"epoch {number} has two different ends")
            return
        if next_number is not None:
            later = self.epochs[next_number]
            is_skipped = not is_recovery(proof) and next_epoch.may_precede(later.starting_proof)
            is_skipped &= size < later.genesis_checkpoint["size"]
            require(is_skipped, f"epoch {number + 1} conflicts with epoch {next_number}")
        self.epochs[number + 1], self._end_headers[number + 1] = next_epoch, certificate["header"]

    def _verify_kept_checkpoint(self, checkpoint: Json, number: int, required_size: int) -> None:
        """A recovery header's `timestamp_ms` counts the last entries, which may replace others."""
        if (header := self._end_headers.get(number + 1)) is None:
            return
        parent = header["prepared"]["checkpoint"]
        if header["view"] > 0 or checkpoint in (parent, header["checkpoint"]):
            return
        is_certified = required_size <= parent["size"] - header["timestamp_ms"]
        require(is_certified, f"{checkpoint} is in an unproved tail")
        if number > 0 and header["prepared"]["height"] == 0:
            self._verify_kept_checkpoint(checkpoint, number - 1, required_size)

    def _find_next_epoch(self, number: int) -> int | None:
        return min((known for known in self.epochs if known > number), default=None)

    def _get_epoch(self, number: int) -> Epoch:
        require(0 <= number <= max(self.epochs), f"no proof leads to epoch {number}")
        return self.epochs[max(known for known in self.epochs if known <= number)]

    def _verify_statement(
        self, epoch: Epoch, number: int, statement: Json, signatures: list[Json]
    ) -> None:
        fields = DIGEST(self.ledger_id), U64(number), STATEMENT(statement)
        verify_signatures(epoch.get_enclave_keys(), tag_message("statement", *fields), signatures)

    def _verify_votes(self, certificate: Json, epoch: Epoch) -> Json:
        header, votes = certificate["header"], certificate["votes"]
        expected_scope = epoch.configuration["format_version"], self.ledger_id
        is_ours = (header["format_version"], header["ledger_id"]) == expected_scope
        require(is_ours, "the header has another format_version or ledger_id")
        distance = header["height"] - header["prepared"]["height"]
        require(1 <= distance <= MAX_PREPARED_DISTANCE, f"prepared is {distance} blocks behind")
        if header["view"] == 0:
            keys = dict(enumerate(epoch.get_operator_keys().values()))
            verify_signatures(keys, tag_message("recovery", HEADER(header)), votes)
            require(len(votes) >= epoch.get_operator_quorum(), "too few operators signed")
            return header["checkpoint"]
        self._verify_statement(epoch, header["epoch"], {"vote": compute_block_id(header)}, votes)
        if len(votes) >= epoch.get_fast_quorum():
            return header["checkpoint"]
        require(len(votes) >= epoch.get_quorum(), f"{len(votes)} votes are below the quorum")
        return header["prepared"]["checkpoint"]


def normalize_hexadecimal(value: Json) -> Json:
    """Returns a copy of `value` with its digests in lower case, so that they compare as text."""
    if isinstance(value, dict):
        return {
            name: item if name in TEXT_FIELDS else normalize_hexadecimal(item)
            for name, item in value.items()
        }
    if isinstance(value, list):
        return [normalize_hexadecimal(item) for item in value]
    is_digest = isinstance(value, str) and re.fullmatch("[0-9A-Fa-f]{64}", value)
    return value.lower() if is_digest else value


def parse_epoch_proofs(document: Json) -> list[Json]:
    proofs = document.get("epoch_proofs", [])
    require(isinstance(proofs, list), "epoch_proofs is not a list")
    for proof in proofs:
        EPOCH_PROOF(proof)
    return list(map(normalize_hexadecimal, proofs))


def remove_epoch_proofs(document: Json) -> Json:
    return {name: value for name, value in document.items() if name != "epoch_proofs"}


def format_time(timestamp_ms: int) -> str:
    time = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=min(timestamp_ms, MAX_TIME_MS))
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def parse_time(text: str) -> int:
    """The inverse of `format_time`."""
    elapsed = datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)
    timestamp_ms = elapsed // timedelta(milliseconds=1)
    require(format_time(timestamp_ms) == text, f"{text} is not in UTC with milliseconds")
    return timestamp_ms


def load_verifier(cluster_file: Path) -> Verifier:
    return Verifier(tomllib.loads(cluster_file.read_text("utf-8-sig")))


def hash_recovery_batch_list(header: Json, record: Json, nonce: int) -> str:
    batch_header = U64(header["epoch"]) + U16(0) + U64(nonce) + U32(1) + b"\1"
    batch_digest = hash_message("batch", batch_header, STORED_RECORD(record), U32(0))
    return hash_message("batch-list", U32(1), DIGEST(batch_digest))


def has_unproved_tail(header: Json, record: Json) -> bool:
    """The nonce of the block's batch is 1 if the operators have signed an unproved tail."""
    return bool(header["batch_list_digest"] == hash_recovery_batch_list(header, record, 1))


def verify_recovery_header(header: Json, record: Json) -> None:
    is_unproved = has_unproved_tail(header, record)
    prepared = header["prepared"]
    max_uncertified_count = prepared["checkpoint"]["size"] if is_unproved else 0
    expected = {
        "timestamp_ms": min(header["timestamp_ms"], max_uncertified_count),
        "height": prepared["height"] + 1,
        "parent": prepared["digest"],
        "batch_list_digest": hash_recovery_batch_list(header, record, int(is_unproved)),
    }
    for name, value in expected.items():
        require(header[name] == value, f"the recovery header's {name} is not {value}")
    size = prepared["checkpoint"]["size"] + 1
    is_next = header["checkpoint"]["size"] == size or header["checkpoint"] == prepared["checkpoint"]
    require(is_next, f"the recovery header has neither size {size} nor its parent's checkpoint")


def verify_fork(first: Json, second: Json, headers: list[Json], following: Iterator[Json]) -> None:
    """Descends from `second` to the height of `first`, and holds one line at a time."""
    require(first["view"] == second["view"], "the views differ")
    height, digest = second["height"], second["digest"]
    while True:
        require(len(headers) <= MAX_EVIDENCE_HEADERS, "a line has too many headers")
        for header in reversed(headers):
            block = compute_block_id(header)
            is_linked = (block["height"], block["digest"]) == (height, digest)
            require(is_linked, f"the header at height {height} does not link the blocks")
            require(height < second["height"] or block == second, "second misstates its view")
            height, digest = height - 1, header["parent"]
        if height <= first["height"]:
            break
        line = normalize_hexadecimal(next(following, {"headers": []}))
        HEADER_LINE(line)
        headers = line["headers"]
        require(bool(headers), f"the linking header at height {height} is missing")
    is_fork = height == first["height"] and DIGEST(digest) != DIGEST(first["digest"])
    require(is_fork, "the block IDs do not fork")


def is_vote_hidden(vote: Json, report: Json) -> bool:
    last_vote = report["last_vote"]
    if report["view"] <= vote["view"]:
        return False
    if last_vote is None:
        return True
    is_later = (last_vote["view"], last_vote["height"]) > (vote["view"], vote["height"])
    return not is_later and STATEMENT({"vote": last_vote}) != STATEMENT({"vote": vote})
