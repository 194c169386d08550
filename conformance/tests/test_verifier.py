"""The verifier accepts what the ledger produces, and no altered copy of it."""

import contextlib
import copy
import json
import os
import re
import signal
from pathlib import Path

import pytest

from conformance.cli import Cli
from conformance.documents import verify_file
from conformance.encoding import InvalidError, Json, parse_json
from conformance.verifier import Verifier, load_verifier

from support import (
    REPOSITORY,
    alter_each_value,
    append_entry,
    break_leader,
    run_cluster,
    run_nuvale,
    wait_for_evidence,
)

QUORUM = 5
Output = tuple[Path, dict[str, Json]]


def assert_only_original_verifies(verifier: Verifier, document: Json) -> None:
    for altered in alter_each_value(document):
        with pytest.raises(InvalidError):
            copy.deepcopy(verifier).verify_document(altered)
    verifier.verify_document(document)


def change_configuration(cli: Cli, *options: str) -> None:
    directory = cli.cluster_directory
    proposal = directory / "change.json"
    cli.fetch_lines("auditor.key", "configuration", "propose", "--output", proposal, *options)
    for operator_id in range(QUORUM):
        key = directory / f"operators/{operator_id}.key"
        run_nuvale("configuration", "sign", "--cluster", directory, "--key", key, proposal)
    cli.fetch_lines("operators/0.key", "configuration", "submit", "--timeout", "60s", proposal)
    proposal.unlink()


@pytest.fixture(scope="module")
def output(tmp_path_factory: pytest.TempPathFactory) -> Output:
    directory, documents = tmp_path_factory.mktemp("ledger"), {}
    with run_cluster(directory) as (cli, node_process_ids):
        documents["healthy"] = append_entry(cli)

        for process_id in node_process_ids[QUORUM:]:
            os.kill(process_id, signal.SIGSTOP)
        documents["two_down"] = append_entry(cli)
        for process_id in node_process_ids[QUORUM:]:
            os.kill(process_id, signal.SIGCONT)

        leader_id = break_leader(cli)
        append_entry(cli)
        documents["evidence"] = wait_for_evidence(cli, (leader_id + 1) % 7)[0]

        change_configuration(cli, "--revoke", "member:7")
        appended = append_entry(cli)
        epoch_proofs = json.loads((directory / "cluster.epochs.json").read_text())
        documents["next_epoch"] = appended | {"epoch_proofs": epoch_proofs}

        change_configuration(cli, "--max-streams-per-member", "9")
        change_configuration(cli, "--set-name", "0=DEUTDEFF")
        sequence = append_entry(cli)["sequence"]
        change_configuration(cli, "--suspend", "member:1")
        (line,) = cli.fetch_lines("members/0.key", "receipt", "--sequence", sequence)
        documents["skipped_epochs"] = json.loads(line)
    assert len(documents["two_down"]["certificate"]["votes"]) == QUORUM
    assert len(documents["next_epoch"]["epoch_proofs"]) == 1
    return directory / "cluster.toml", documents


@pytest.mark.parametrize(
    "name", ["healthy", "two_down", "evidence", "next_epoch", "skipped_epochs"]
)
def test_live_output_verifies_only_unaltered(output: Output, name: str) -> None:
    cluster_file, documents = output
    assert_only_original_verifies(load_verifier(cluster_file), documents[name])


def test_only_changes_of_members_are_skipped(output: Output) -> None:
    cluster_file, documents = output
    receipt = documents["skipped_epochs"]
    changes = [proof["record"]["change"] for proof in receipt["epoch_proofs"]]
    assert [change["epoch"] for change in changes] == [2, 4]
    assert receipt["certificate"]["header"]["epoch"] == 3
    (proved,) = changes[1]["configuration"]["members"]["proved"]
    assert proved["member"]["name"] == "DEUTDEFF"
    shortened = receipt | {"epoch_proofs": receipt["epoch_proofs"][1:]}
    with pytest.raises(InvalidError, match="does not follow epoch 0"):
        load_verifier(cluster_file).verify_document(shortened)


@pytest.mark.parametrize(
    ("name", "vote_indexes", "message"),
    [
        ("healthy", range(QUORUM - 1), "below the quorum"),
        ("two_down", range(QUORUM - 1), "below the quorum"),
        ("two_down", [0, 1, 2, 3, 3], "do not ascend"),
    ],
)
def test_too_few_votes_do_not_commit(
    output: Output, name: str, vote_indexes: list[int], message: str
) -> None:
    cluster_file, documents = output
    receipt = copy.deepcopy(documents[name])
    votes = receipt["certificate"]["votes"]
    votes[:] = [votes[index] for index in vote_indexes]
    with pytest.raises(InvalidError, match=message):
        load_verifier(cluster_file).verify_document(receipt)


def test_five_of_seven_votes_commit_their_own_header_only_from_version_2_on(output: Output) -> None:
    cluster_file, documents = output
    certificate = documents["two_down"]["certificate"]
    checkpoint = load_verifier(cluster_file).verify_certificate(certificate)
    assert checkpoint == certificate["header"]["checkpoint"]

    vectors = json.loads((REPOSITORY / "crates/types/tests/vectors.json").read_text())
    header, votes = (vectors["receipt"]["certificate"][key] for key in ("header", "votes"))
    certificate = {"header": header, "votes": votes[:QUORUM]}
    checkpoint = Verifier(vectors["configuration"]).verify_certificate(certificate)
    assert checkpoint == header["prepared"]["checkpoint"] != header["checkpoint"]


@pytest.mark.parametrize("epoch_proofs", ["", {}])
def test_epoch_proofs_must_be_a_list(output: Output, epoch_proofs: object) -> None:
    cluster_file, documents = output
    receipt = documents["healthy"] | {"epoch_proofs": epoch_proofs}
    with pytest.raises(InvalidError, match="epoch_proofs"):
        load_verifier(cluster_file).verify_document(receipt)


def test_one_statement_twice_is_not_evidence(output: Output) -> None:
    cluster_file, documents = output
    evidence = documents["evidence"] | {"second": documents["evidence"]["first"]}
    with pytest.raises(InvalidError, match="do not fork"):
        load_verifier(cluster_file).verify_document(evidence)


@pytest.mark.parametrize("name", ["receipts.jsonl", "evidence.jsonl"])
def test_version_1_output_verifies_only_unaltered(name: str) -> None:
    directory = REPOSITORY / "crates/cli/tests/fixtures/version-1"
    verifier = load_verifier(directory / "cluster.toml")
    for line in (directory / name).read_text().splitlines():
        assert_only_original_verifies(verifier, json.loads(line))


@pytest.mark.parametrize(
    "name",
    [
        "receipt",
        "version_2_receipt",
        "version_3_receipt",
        "evidence",
        "cutoff",
        "epoch_proof",
        "recovery_proof",
        "unproved_recovery_proof",
    ],
)
def test_published_vector_verifies_only_unaltered(name: str) -> None:
    vectors = json.loads((REPOSITORY / "crates/types/tests/vectors.json").read_text())
    verifier = Verifier(vectors["configuration"])
    assert verifier.ledger_id == vectors["ledger_id"]
    if name.endswith("proof"):
        for altered in alter_each_value(vectors[name]):
            with pytest.raises((InvalidError, ValueError)):
                verifier.verify_epoch_proofs({"epoch_proofs": [altered]})
        verifier.verify_epoch_proofs({"epoch_proofs": [vectors[name]]})
        assert len(verifier.epochs) == 2
    else:
        assert_only_original_verifies(verifier, vectors[name])


@pytest.mark.parametrize("case_index", [0, 1])
def test_an_unproved_tail_refuses_what_the_ledger_refuses(case_index: int) -> None:
    path = REPOSITORY / "crates/recovery/tests/unproved_tails.json"
    case = json.loads(path.read_text())[case_index]
    verifier = Verifier(case["configuration"])
    assert case["epoch_proofs"][0]["certificate"]["header"]["timestamp_ms"] == 2
    for altered in alter_each_value(case["epoch_proofs"][0]):
        with pytest.raises((InvalidError, ValueError)):
            verifier.verify_epoch_proofs({"epoch_proofs": [altered]})
    verifier.verify_epoch_proofs(case)
    for name, verify in [
        ("certificates", verifier.verify_certificate),
        ("cutoffs", verifier.verify_cutoff),
    ]:
        assert {is_valid for _, is_valid in case[name]} == {True, False}
        for document, is_valid in case[name]:
            if is_valid:
                verify(document)
            else:
                with pytest.raises(InvalidError, match=r"unproved tail|its epoch"):
                    verify(document)


def test_the_ledger_accepts_the_same_sequences_of_true_and_forged_epoch_proofs() -> None:
    case = json.loads((REPOSITORY / "crates/types/tests/skipped_epochs.json").read_text())
    accepted: list[tuple[list[int], Verifier]] = [([], Verifier(case["configuration"]))]
    for sequence, verifier in accepted:
        for index, proof in enumerate(case["epoch_proofs"]):
            if len(sequence) < 3 and index not in sequence:
                extended = copy.deepcopy(verifier)
                with contextlib.suppress(InvalidError):
                    extended.verify_epoch_proofs({"epoch_proofs": [proof]})
                    accepted.append(([*sequence, index], extended))
    assert [sequence for sequence, _ in accepted] == case["accepted_sequences"]


def test_linking_headers_may_follow_their_evidence_from_the_highest_down() -> None:
    vectors = json.loads((REPOSITORY / "crates/types/tests/vectors.json").read_text())
    evidence = vectors["evidence"]
    pair = evidence | {"headers": []}
    lower, higher = ({"headers": [header]} for header in evidence["headers"])

    def count_lines(*documents: Json) -> int:
        lines = (json.dumps(document).encode() for document in documents)
        return verify_file(Verifier(vectors["configuration"]), lines).line_count

    assert count_lines(pair, higher, lower, evidence | higher, lower) == 5
    for invalid in [pair], [pair, higher], [pair, lower, higher], [evidence, lower], [higher]:
        with pytest.raises(InvalidError):
            count_lines(*invalid)
    for altered in alter_each_value(lower):
        with pytest.raises(InvalidError):
            count_lines(pair, higher, altered)


def test_repeated_field_is_invalid() -> None:
    with pytest.raises(InvalidError, match="repeats a field"):
        parse_json('{"certificate": {"votes": [], "votes": []}}')


def load_recovery_fixture() -> tuple[Verifier, list[str]]:
    directory = REPOSITORY / "crates/cli/tests/fixtures/version-1-recovery"
    lines = (directory / "receipts.jsonl").read_text().splitlines()
    return load_verifier(directory / "cluster.toml"), lines


def test_a_recovery_certificate_proves_no_time() -> None:
    verifier, lines = load_recovery_fixture()
    receipt = json.loads(lines[-1])
    certificate = receipt["epoch_proofs"][-1]["certificate"]
    backdated = receipt | {"certificate": certificate, "recorded_at": "1970-01-01T00:00:00.000Z"}
    with pytest.raises(InvalidError, match="has no time"):
        verifier.verify_document(backdated)


def test_altered_padding_bits_are_invalid() -> None:
    verifier, lines = load_recovery_fixture()
    with pytest.raises(InvalidError, match="canonical"):
        verifier.verify_document(json.loads(lines[0].replace('ZXI="', 'ZXJ="')))


def test_hexadecimal_text_may_be_upper_case() -> None:
    verifier, lines = load_recovery_fixture()
    for line in lines:
        upper_case = re.sub('"[0-9a-f]{32,}"', lambda match: match[0].upper(), line)
        verifier.verify_document(json.loads(upper_case))
        verifier.verify_document(json.loads(line))
