"""Both verifiers agree on a kept entry's receipt that carries the proof of a dropped epoch.

In `dropped_epoch/`, the receipt was fetched in epoch 1. A recovery from a backup of epoch 0 then
started another epoch 1 with an unproved tail, whose proof is in `cluster.epochs.json`.
"""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from conformance.documents import verify_file
from conformance.encoding import InvalidError, Json
from conformance.verifier import Verifier, load_verifier

from support import BINARY, alter_each_value

FIXTURE = Path(__file__).with_name("dropped_epoch")
RECEIPT = json.loads((FIXTURE / "receipt.json").read_text())


def load_epochs(directory: Path) -> Verifier:
    verifier = load_verifier(directory / "cluster.toml")
    proofs = json.loads((directory / "cluster.epochs.json").read_text())
    verifier.verify_epoch_proofs({"epoch_proofs": proofs})
    return verifier


def verify_with_both(directory: Path, document: Json) -> bool:
    """Asserts that the verdicts are equal, and returns whether `document` is valid."""
    line = json.dumps(document).encode()
    (path := directory / "document.json").write_bytes(line)
    result = subprocess.run([BINARY, "verify", "--cluster", directory, path], capture_output=True)
    verifier, expected_code = load_epochs(directory), 0
    try:
        verify_file(verifier, [line])
    except InvalidError:
        expected_code = 1
    assert result.returncode == expected_code, (result.stderr, document)
    return expected_code == 0


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    return Path(shutil.copytree(FIXTURE, tmp_path / "ledger"))


def test_the_proof_of_a_dropped_epoch_is_ignored_and_the_claim_is_not(directory: Path) -> None:
    assert verify_with_both(directory, RECEIPT)
    for altered in alter_each_value(RECEIPT):
        is_valid = verify_with_both(directory, altered)
        assert not is_valid or altered["epoch_proofs"] != RECEIPT["epoch_proofs"]


def test_a_certificate_of_the_dropped_tail_is_invalid(directory: Path) -> None:
    certificate = RECEIPT["epoch_proofs"][0]["certificate"]
    line = {"checkpoint": certificate["header"]["checkpoint"], "certificate": certificate}
    assert not verify_with_both(directory, line | {"epoch_proofs": RECEIPT["epoch_proofs"]})
    (directory / "cluster.epochs.json").write_text("[]")
    assert verify_with_both(directory, line | {"epoch_proofs": RECEIPT["epoch_proofs"]})


def test_a_read_may_carry_the_proof_of_a_dropped_epoch(directory: Path) -> None:
    line = {name: RECEIPT[name] for name in ("certificate", "epoch_proofs")}
    checkpoint = RECEIPT["certificate"]["header"]["checkpoint"]
    assert verify_with_both(directory, line | {"checkpoint": checkpoint})


def test_no_proof_is_ignored_without_an_unproved_tail(directory: Path) -> None:
    (directory / "cluster.epochs.json").write_text(json.dumps(RECEIPT["epoch_proofs"]))
    for altered in alter_each_value(RECEIPT["epoch_proofs"]):
        assert not verify_with_both(directory, RECEIPT | {"epoch_proofs": altered})


def test_a_list_of_epochs_may_not_have_a_dropped_one() -> None:
    with pytest.raises(InvalidError, match="two different ends"):
        load_epochs(FIXTURE).verify_epoch_proofs(RECEIPT)
