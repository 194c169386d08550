"""Calls a node with grpcio at its default settings, as docs/integration.md describes."""

import hashlib
import itertools
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import grpc
import pytest
from nacl.signing import SigningKey

from conformance.encoding import DIGEST, U32, U64, Json, hash_message, tag_message
from conformance.merkle import hash_entry
from conformance.verifier import load_verifier

from support import BINARY, REPOSITORY, run_cluster

TIMEOUT_S = 60

sys.path.append(str(REPOSITORY / "proto/nuvale/v1"))
messages, services = grpc.protos_and_services("ledger.proto")


def write_certificates(directory: Path, key_name: str) -> str:
    """Writes `directory / "tls"`, and returns the address of node 0."""
    identity = "--cluster", directory, "--key", directory / key_name
    command = BINARY, "certificates", *identity, "--output-dir", directory / "tls"
    return subprocess.check_output(command, text=True).split()[0]


def open_channel(directory: Path, key_name: str, trusted_node_id: int = 0) -> grpc.Channel:
    """Connects to node 0."""
    tls = directory / "tls"
    address = write_certificates(directory, key_name)
    assert (tls / "client.key.pem").stat().st_mode & 0o777 == 0o600
    names = f"node-{trusted_node_id}.pem", "client.key.pem", "client.pem"
    credentials = grpc.ssl_channel_credentials(*((tls / name).read_bytes() for name in names))
    settings = [("grpc.ssl_target_name_override", "nuvale"), ("grpc.enable_http_proxy", 0)]
    return grpc.secure_channel(address, credentials, settings)


def sign_first_entry(key_file: Path, ledger_id: bytes, payload: bytes) -> bytes:
    """Returns a submission that starts stream 0 of member 0."""
    salt = os.urandom(16)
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
