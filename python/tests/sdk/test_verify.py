import io
import json
import pickle
import shutil
import sys

import pytest

import nuvale

from support import BINARY, run_command


@pytest.fixture
def lines(client, stream_id):
    receipts = client.open_stream(stream_id).append_many([b"a", b"b", b"c"])
    return [receipt.to_json() for receipt in receipts]


@pytest.fixture
def verifier(shared_cluster):
    return nuvale.Cluster(shared_cluster.cluster_file)


def test_receipt_survives_a_round_trip(verifier, lines):
    receipt = verifier.verify_receipt(lines[1].encode())
    assert (receipt.sequence, receipt.payload, receipt.to_json()) == (1, b"b", lines[1])


def test_write_receipts_equals_to_json(client, stream_id):
    receipts = client.open_stream(stream_id).append_many(b"%d" % index for index in range(5000))
    file = io.BytesIO()
    nuvale.write_receipts([], file)
    nuvale.write_receipts(receipts, file)
    assert file.getvalue().decode().splitlines() == [receipt.to_json() for receipt in receipts]


def test_command_line_and_sdk_accept_each_others_receipts(shared_cluster, verifier, lines):
    options = ["--cluster", shared_cluster.cluster_file]
    assert "3 of 3" in run_command(BINARY, "verify", *options, "-", input="\n".join(lines))
    options += ["--key", shared_cluster.get_key_file(3)]
    output = run_command(BINARY, "append", *options, "--lines", "-", input="one\ntwo\n")
    assert verifier.verify_lines(output.splitlines()) == 2


@pytest.mark.parametrize("mode", ["r", "rb"])
def test_file_saved_on_windows_verifies(verifier, lines, tmp_path, mode):
    path = tmp_path / "receipts.jsonl"
    path.write_bytes("\r\n\r\n".join(lines).encode("utf-8-sig"))
    with path.open(mode) as file:
        assert verifier.verify_lines(file) == 3


@pytest.mark.parametrize(
    "change", [{"payload_base64": "eA=="}, {"position": 2**40}, {"member_id": 1}, {"salt": None}]
)
def test_altered_receipt_is_invalid(verifier, lines, change):
    altered = json.dumps(json.loads(lines[0]) | change)
    with pytest.raises(nuvale.VerificationError):
        verifier.verify_receipt(altered)
    with pytest.raises(nuvale.VerificationError, match=r"^line 9002: "):
        verifier.verify_lines([*lines * 3000, "", altered])


def test_receipt_of_a_later_epoch_needs_the_epoch_file_that_a_client_saves(cluster, tmp_path):
    genesis_file = shutil.copy(cluster.cluster_file, tmp_path)
    writer = cluster.create_client().open_stream()
    cluster.change_configuration("--revoke", "member:3")
    receipts = writer.append_many([b"a", b"b"])
    line = receipts[1].to_json()
    assert json.loads(line)["certificate"]["header"]["epoch"] == 1
    with pytest.raises(nuvale.VerificationError, match="newer epoch proofs"):
        nuvale.Cluster(genesis_file).verify_receipt(line)
    client = nuvale.Client(nuvale.Cluster(genesis_file), cluster.get_key_file(), timeout=60)
    assert client.get_next_sequence(0) == 2
    assert nuvale.Cluster(genesis_file).verify_receipt(line).to_json() == line
    assert pickle.loads(pickle.dumps(receipts[1])).to_json() == line
    file = io.BytesIO()
    nuvale.write_receipts(receipts, file)
    assert nuvale.Cluster(genesis_file).verify_lines(file.getvalue().splitlines()) == 2


def test_receipt_of_another_ledger_is_invalid(stopped_cluster, lines):
    with pytest.raises(nuvale.VerificationError, match="certificate"):
        nuvale.Cluster(stopped_cluster.cluster_file).verify_receipt(lines[0])


def test_input_without_receipts_is_invalid(verifier):
    with pytest.raises(nuvale.VerificationError, match="no receipt"):
        verifier.verify_lines(["", "\n"])
    with pytest.raises(nuvale.VerificationError, match="malformed JSON"):
        verifier.verify_receipt("")
    with pytest.raises(TypeError, match="iterable of lines"):
        verifier.verify_lines("receipts.jsonl")


@pytest.mark.parametrize("field", ['"payload_base64":"eA=="', '"member_id":7', '"amount":5'])
def test_repeated_or_unknown_field_is_invalid(verifier, lines, field):
    altered = "{" + field + "," + lines[0][1:]
    with pytest.raises(nuvale.VerificationError, match="field"):
        verifier.verify_receipt(altered)
    with pytest.raises(nuvale.VerificationError, match="field"):
        verifier.verify_lines([altered])


def test_pretty_printed_receipt_and_read_output_verify(shared_cluster, verifier, lines):
    text = json.dumps(json.loads(lines[0]), indent=2, sort_keys=True)
    receipt = verifier.verify_receipt(text)
    assert (receipt.to_json(), verifier.verify_lines(text.splitlines() * 2)) == (lines[0], 2)

    options = ["--cluster", shared_cluster.cluster_file, "--key", shared_cluster.get_key_file()]
    options += ["--from", receipt.position, "--count", 2, "--min-size", receipt.position + 2]
    output = run_command(BINARY, "read", *options).splitlines()
    assert verifier.verify_lines(output) == 3
    with pytest.raises(nuvale.VerificationError, match="checkpoint"):
        verifier.verify_lines(output[:2])


class ShortWriteFile(io.RawIOBase):
    """Takes 100 bytes per call, and returns `result_when_full` from `capacity` bytes on."""

    def __init__(self, capacity, result_when_full=None):
        self.content, self.capacity, self.result_when_full = b"", capacity, result_when_full

    def write(self, data):
        if len(self.content) >= self.capacity:
            return self.result_when_full
        self.content += data[:100]
        return len(data[:100])


def test_write_receipts_completes_short_writes_or_raises(verifier, lines):
    receipts = [verifier.verify_receipt(line) for line in lines]
    file = ShortWriteFile(capacity=1 << 20)
    nuvale.write_receipts(receipts, file)
    assert file.content.decode().splitlines() == lines
    for result_when_full in (None, 0):
        with pytest.raises(OSError, match="incomplete"):
            nuvale.write_receipts(receipts, ShortWriteFile(200, result_when_full))


def test_pickled_receipts_load_in_another_process_only_unaltered(client, stream_id, tmp_path):
    receipts = client.open_stream(stream_id).append_many([b"a", b"b"])
    path = tmp_path / "receipts.pickle"
    path.write_bytes(pickle.dumps(receipts))
    script = "import pickle, sys\nfor item in pickle.load(open(sys.argv[1], 'rb')): "
    output = run_command(sys.executable, "-c", script + "print(item.to_json())", path, cwd=tmp_path)
    assert output.splitlines() == [receipt.to_json() for receipt in receipts]
    with pytest.raises(nuvale.VerificationError):
        pickle.loads(path.read_bytes().replace(b'"YQ=="', b'"Yg=="'))
