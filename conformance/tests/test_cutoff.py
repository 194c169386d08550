"""The verifier accepts the ledger's cutoff proofs, and no altered or truncated copy of them."""

import json
from datetime import UTC, datetime
from pathlib import Path

import pytest
from test_verifier import assert_only_original_verifies

from conformance.cli import Cli
from conformance.encoding import InvalidError, Json
from conformance.verifier import load_verifier

from support import append_entry, run_cluster, run_nuvale


def fetch_cutoff(cli: Cli) -> Json:
    time = datetime.now(UTC).isoformat()
    (line,) = cli.fetch_lines("auditor.key", "cutoff", "--timeout", "60s", time)
    return json.loads(line)


def test_only_the_original_cutoffs_of_two_epochs_verify(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as (cli, _):
        append_entry(cli)
        first, proposal = fetch_cutoff(cli), tmp_path / "change.json"
        options = "--revoke", "member:7", "--output", proposal
        cli.fetch_lines("auditor.key", "configuration", "propose", *options)
        for operator_id in range(5):
            key = tmp_path / f"operators/{operator_id}.key"
            run_nuvale("configuration", "sign", "--cluster", tmp_path, "--key", key, proposal)
        cli.fetch_lines("operators/0.key", "configuration", "submit", "--timeout", "60s", proposal)
        second = fetch_cutoff(cli)
    sizes = [(proof["epoch"], proof["checkpoint"]["size"]) for proof in (first, second)]
    assert sizes == [(0, 1), (1, 2)]
    verifier = load_verifier(tmp_path / "cluster.toml")
    # The first one is checked again once the end of its epoch is known.
    for proof in first, second, first:
        assert_only_original_verifies(verifier, proof)
        signatures = proof["signatures"]
        for altered in signatures[:4], signatures[:1] * 5, []:
            with pytest.raises(InvalidError):
                verifier.verify_document(proof | {"signatures": altered})
