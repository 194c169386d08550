"""Calls a node with grpcio at its default settings, as docs/integrate/grpc.md describes."""

import hashlib
import itertools
import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import grpc
import pytest
from nacl.signing import SigningKey

from conformance.cli import Cli
from conformance.encoding import DIGEST, U32, U64, Json, hash_message, tag_message
from conformance.merkle import hash_entry
from conformance.verifier import load_verifier

from support import BINARY, REPOSITORY, run_cluster, run_nuvale

TIMEOUT_S = 60
OPERATOR_QUORUM = 5

sys.path.append(str(REPOSITORY / "proto/nuvale/v1"))
messages, services = grpc.protos_and_services("ledger.proto")


def write_certificates(directory: Path, key_name: str) -> str:
    """Writes `directory / "tls"`, and returns the address of node 0."""
    identity = "--cluster", directory, "--key", directory / key_name
    command = BINARY, "certificates", *identity, "--output-dir", directory / "tls"
    return subprocess.check_output(command, text=True).split()[0]


def open_channel(directory: Path, key_name: str, trusted_node_id: int = 0) -> grpc.Channel:
    """Connects to node 0."""
    address = write_certificates(directory, key_name)
    return connect_with_saved_certificates(directory, address, trusted_node_id)


def connect_with_saved_certificates(
    directory: Path, address: str, trusted_node_id: int = 0
) -> grpc.Channel:
    tls = directory / "tls"
    assert (tls / "client.key.pem").stat().st_mode & 0o777 == 0o600
    names = f"node-{trusted_node_id}.pem", "client.key.pem", "client.pem"
    credentials = grpc.ssl_channel_credentials(*((tls / name).read_bytes() for name in names))
    settings = [("grpc.ssl_target_name_override", "nuvale"), ("grpc.enable_http_proxy", 0)]
    return grpc.secure_channel(address, credentials, settings)


def sign_first_entry(key_file: Path, ledger_id: bytes, payload: bytes, salt: bytes = b"") -> bytes:
    """Returns a submission that starts stream 0 of member 0."""
    salt = salt or os.urandom(16)
    header = U32(0) + U32(0) + U64(0) + bytes(32) + salt
    entry_salt = hashlib.sha256(salt + U64(0)).hexdigest()[:32]
    entry: Json = {"member_id": 0, "stream_id": 0, "sequence": 0, "salt": entry_salt}
    digest = hash_message("submission-content", header, U32(1), hash_entry(entry, payload))
    key = SigningKey(bytes.fromhex(tomllib.loads(key_file.read_text())["seed"]))
    signature = key.sign(tag_message("submission", ledger_id, DIGEST(digest))).signature
    return header + U32(1) + signature + U32(len(payload)) + payload


def test_a_stock_client_appends_and_reads(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as (cli, _):
        ledger_id = DIGEST(load_verifier(tmp_path / "cluster.toml").ledger_id)
        submission = sign_first_entry(tmp_path / "members/0.key", ledger_id, b"instruction")
        request = messages.AppendRequest(start={"ledger_id": ledger_id}, submissions=[submission])
        with open_channel(tmp_path, "members/0.key") as channel:
            ledger = services.LedgerStub(channel)
            responses = ledger.Append(iter([request]), timeout=TIMEOUT_S)
            assert next(response for response in responses if response.appended).certificate
            page = ledger.Read(messages.ReadRequest(max_count=1), timeout=TIMEOUT_S)
            assert page.leaves[0].entry.payload == b"instruction"

        (tmp_path / "lines").write_bytes((b"x" * 60_000 + b"\n") * 16)
        for _ in range(6):
            options = "--node", 0, "--timeout", TIMEOUT_S, "--lines", tmp_path / "lines"
            cli.fetch_lines("members/1.key", "append", *options)
        with open_channel(tmp_path, "auditor.key") as channel:
            request = messages.ReadBlocksRequest(from_height=1)
            assert services.LedgerStub(channel).ReadBlocks(request, timeout=TIMEOUT_S).blocks

        with (
            open_channel(tmp_path, "auditor.key", trusted_node_id=1) as channel,
            pytest.raises(grpc.RpcError, match="CERTIFICATE_VERIFY_FAILED"),
        ):
            services.LedgerStub(channel).GetStatus(messages.GetStatusRequest(), timeout=TIMEOUT_S)


def change_configuration(cli: Cli, *options: object) -> None:
    directory, proposal = cli.cluster_directory, cli.cluster_directory / "change.json"
    cli.fetch_lines("auditor.key", "configuration", "propose", *options, "--output", proposal)
    for operator_id in range(OPERATOR_QUORUM):
        key = directory / f"operators/{operator_id}.key"
        run_nuvale("configuration", "sign", "--cluster", directory, "--key", key, proposal)
    cli.fetch_lines("operators/0.key", "configuration", "submit", "--timeout", "60s", proposal)
    proposal.unlink()
    # Waits until node 0 has the new epoch.
    size = json.loads(cli.fetch_lines("auditor.key", "read")[-1])["checkpoint"]["size"]
    cli.fetch_lines("auditor.key", "read", "--node", 0, "--min-size", size, "--timeout", "60s")


def send_submission(channel: grpc.Channel, ledger_id: bytes, submission: bytes) -> int | None:
    """Returns the reason of the refusal, or `None` after a commit."""
    request = messages.AppendRequest(start={"ledger_id": ledger_id}, submissions=[submission])
    responses = services.LedgerStub(channel).Append(iter([request]), timeout=TIMEOUT_S)
    response = next(response for response in responses if response.appended or response.refusals)
    return int(response.refusals[0].reason) if response.refusals else None


@pytest.mark.parametrize("was_committed", [False, True])
def test_a_submission_that_is_signed_again_with_a_new_key_commits_once(
    tmp_path: Path, was_committed: bool
) -> None:
    """Rule 5 of the resend rules."""
    with run_cluster(tmp_path) as (cli, _):
        ledger_id = DIGEST(load_verifier(tmp_path / "cluster.toml").ledger_id)
        command = BINARY, "keygen", "member", "--id", "0", "--key", tmp_path / "next.key"
        (tmp_path / "next.toml").write_bytes(subprocess.check_output(command))
        salt = os.urandom(16)
        original, signed_again = (
            sign_first_entry(tmp_path / name, ledger_id, b"instruction", salt)
            for name in ("members/0.key", "next.key")
        )
        with open_channel(tmp_path, "members/0.key") as channel:
            if was_committed:
                assert send_submission(channel, ledger_id, original) is None
            change_configuration(cli, "--rekey", tmp_path / "next.toml")

        with open_channel(tmp_path, "next.key") as channel:
            if not was_committed:
                reason = send_submission(channel, ledger_id, original)
                assert reason == messages.REFUSAL_REASON_INVALID
                assert send_submission(channel, ledger_id, signed_again) is None
            reason = send_submission(channel, ledger_id, signed_again)
            assert reason == messages.REFUSAL_REASON_SEQUENCE_USED
        [receipt] = cli.fetch_lines("next.key", "list")
        assert json.loads(receipt)["salt"] == hashlib.sha256(salt + U64(0)).hexdigest()[:32]


@pytest.mark.parametrize("was_committed", [False, True])
def test_the_stream_decides_the_outcome_of_a_submission_above_a_lowered_limit(
    tmp_path: Path, was_committed: bool
) -> None:
    """Rule 5 of the resend rules."""
    with run_cluster(tmp_path) as (cli, _), open_channel(tmp_path, "members/0.key") as channel:
        ledger_id = DIGEST(load_verifier(tmp_path / "cluster.toml").ledger_id)
        oversized, replacement = (
            sign_first_entry(tmp_path / "members/0.key", ledger_id, bytes(byte_count))
            for byte_count in (2001, 2000)
        )
        if was_committed:
            assert send_submission(channel, ledger_id, oversized) is None
        genesis = (tmp_path / "cluster.toml").read_text()
        text = re.sub(r"max_entry_bytes = \d+", "max_entry_bytes = 2000", genesis)
        (tmp_path / "next.toml").write_text(text)
        change_configuration(cli, "--from", tmp_path / "next.toml")

        # A node checks the sequence number before the limit.
        expected_reason = messages.REFUSAL_REASON_SEQUENCE_USED if was_committed else None
        reason = send_submission(channel, ledger_id, oversized)
        assert reason == (expected_reason or messages.REFUSAL_REASON_INVALID)
        assert read_payload_lengths(channel) == ([2001] if was_committed else [])
        assert send_submission(channel, ledger_id, replacement) == expected_reason
        assert read_payload_lengths(channel) == [2001 if was_committed else 2000]


def read_payload_lengths(channel: grpc.Channel) -> list[int]:
    """Reads stream 0 of member 0."""
    request = messages.ReadStreamRequest(from_sequence=0, max_count=10)
    page = services.LedgerStub(channel).ReadStream(request, timeout=TIMEOUT_S)
    return [len(entry.payload) for run in page.runs for entry in run.entries]


def test_a_revoked_key_gets_permission_denied_on_open_and_new_connections(tmp_path: Path) -> None:
    def get_failure_code(channel: grpc.Channel) -> grpc.StatusCode:
        with pytest.raises(grpc.RpcError) as failure:
            services.LedgerStub(channel).Read(messages.ReadRequest(), timeout=TIMEOUT_S)
        return failure.value.code()

    with run_cluster(tmp_path) as (cli, _):
        address = write_certificates(tmp_path, "members/0.key")
        with connect_with_saved_certificates(tmp_path, address) as channel:
            services.LedgerStub(channel).Read(messages.ReadRequest(), timeout=TIMEOUT_S)
            change_configuration(cli, "--revoke", "member:0")
            assert get_failure_code(channel) == grpc.StatusCode.PERMISSION_DENIED
        with connect_with_saved_certificates(tmp_path, address) as channel:
            for _ in range(3):
                assert get_failure_code(channel) == grpc.StatusCode.PERMISSION_DENIED


def test_a_strict_verifier_trusts_exactly_one_node_per_file(tmp_path: Path) -> None:
    """With `-check_ss_sig`, OpenSSL also checks the signature of a trusted root."""
    with run_cluster(tmp_path):
        address = write_certificates(tmp_path, "members/0.key")
        for scheme, node_id in itertools.product(["ed25519", "ecdsa_secp256r1_sha256"], [0, 1]):
            command = [
                *("openssl", "s_client", "-connect", address, "-alpn", "h2", "-sigalgs", scheme),
                *("-CAfile", f"node-{node_id}.pem", "-no-CApath", "-verify_hostname", "nuvale"),
                *("-check_ss_sig", "-x509_strict"),
            ]
            result = subprocess.run(command, cwd=tmp_path / "tls", input=b"", capture_output=True)
            assert b"subject=CN" in result.stdout, result.stderr
            assert (b"Verification: OK" in result.stdout) == (node_id == 0), result.stderr


def test_the_client_chain_has_no_self_signed_certificate(tmp_path: Path) -> None:
    """.NET omits such a certificate from the handshake, so no node would learn the client's key."""
    subprocess.run([BINARY, "init", "--cluster-dir", tmp_path, "--members", "1"], check=True)
    write_certificates(tmp_path, "members/0.key")
    pattern = r"-----BEGIN.*?END CERTIFICATE-----"
    leaf, issuer = re.findall(pattern, (tmp_path / "tls/client.pem").read_text(), re.DOTALL)
    for certificate in leaf, issuer:
        command = "openssl", "x509", "-noout", "-subject_hash", "-issuer_hash"
        assert len(set(subprocess.check_output(command, input=certificate.encode()).split())) == 2
