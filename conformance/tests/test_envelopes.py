"""The verifier accepts the ledger's envelopes and statements, and no altered or incomplete copy."""

import base64
import json
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest
from test_verifier import alter_each_value, assert_only_original_verifies

from conformance.cli import Cli
from conformance.documents import verify_file
from conformance.encoding import InvalidError
from conformance.verifier import load_verifier

from support import run_cluster


def append_payment(cli: Cli, sender: int, *options: object) -> bytes:
    path = cli.cluster_directory / "payload"
    path.write_bytes(b"payment")
    (line,) = cli.fetch_lines(f"members/{sender}.key", "append", "--timeout=60s", path, *options)
    return line


@pytest.fixture(scope="module")
def cli(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cli]:
    with run_cluster(tmp_path_factory.mktemp("ledger")) as (cli, _):
        yield cli


def get_cluster_file(cli: Cli) -> Path:
    return cli.cluster_directory / "cluster.toml"


def test_only_the_original_envelope_verifies(cli: Cli) -> None:
    reference = "AB" * 32
    options = "--to=7,5", "--reference", reference, "--idempotency-key", "é/1"
    receipt, verifier = (
        json.loads(append_payment(cli, 4, *options)),
        load_verifier(get_cluster_file(cli)),
    )
    assert_only_original_verifies(verifier, receipt)
    with pytest.raises(InvalidError):
        verifier.verify_document(
            receipt | {"envelope": receipt["envelope"] | {"reference": reference.lower()}}
        )
    assert verify_file(verifier, cli.fetch_lines("auditor.key", "read")).hash_only_count == 0


def test_an_envelope_cannot_be_hidden_in_the_payload(cli: Cli) -> None:
    receipt = append_payment(cli, 6, "--to=1", "--reference=R")
    position = json.loads(receipt)["position"]
    read_lines = cli.fetch_lines("auditor.key", "read", "--from", position, "--count=1")
    for first_line, *other_lines in [[receipt], read_lines]:
        entry = json.loads(first_line)
        stored = bytes.fromhex(entry.pop("envelope")["marker"]) + b"\1\1\0\0\0\0\1Rpayment"
        entry["payload_base64"] = base64.b64encode(stored).decode()
        lines = [json.dumps(entry).encode(), *other_lines]
        with pytest.raises(InvalidError, match="includes the entry's envelope"):
            verify_file(load_verifier(get_cluster_file(cli)), lines)


def test_only_a_complete_statement_verifies(cli: Cli) -> None:
    earlier = append_payment(cli, 1, "--to=0")
    since = datetime.now(UTC).isoformat()
    cli.fetch_lines("auditor.key", "cutoff", "--timeout=60s", since)
    append_payment(cli, 0, "--to=1")
    append_payment(cli, 0, "--stream=3")
    others = [append_payment(cli, 1, f"--to={recipient}") for recipient in (0, 2, 0)]
    times = "--since", since, "--until", datetime.now(UTC).isoformat()
    lines = cli.fetch_lines("members/0.key", "statement", "--timeout=60s", *times)
    verifier = load_verifier(get_cluster_file(cli))
    summary = verify_file(verifier, lines)
    assert (summary.line_count, summary.gaps) == (5, [])

    altered = [lines[:index] + lines[index + 1 :] for index in range(5)]
    other_lines = cli.fetch_lines("members/1.key", "statement", "--timeout=60s", "--until", since)
    altered += [lines * 2, [*other_lines, *lines]]
    altered += [[*lines[:3], substitute, lines[4]] for substitute in (earlier, others[1], lines[4])]
    for extra in (earlier, lines[4]):
        altered += [[*lines, extra], [extra, *lines]]
    altered += [
        [json.dumps(it).encode(), *lines[1:]] for it in alter_each_value(json.loads(lines[0]))
    ]
    for altered_lines in altered:
        with pytest.raises(InvalidError):
            verify_file(verifier, altered_lines)
