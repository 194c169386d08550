"""The SDK, the gateway and `nuvale certificates` with a key in SoftHSM."""

import socket
import ssl
import sys
import time
from pathlib import Path

import pytest

import nuvale

from gateway_support import Gateway
from hsm_support import create_member_key
from support import BINARY, TIMEOUT_S, LocalCluster, run_command

APPEND_PROGRAM = """
import sys, nuvale
client = nuvale.Client(nuvale.Cluster(sys.argv[1]), sys.argv[2], timeout=60)
print(client.open_stream().append(b"from Python").to_json())
"""


@pytest.fixture
def uri(cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    """The second key of member 0."""
    return create_member_key(cluster, tmp_path, monkeypatch)


def test_the_sdk_and_the_gateway_append(cluster: LocalCluster, uri: str) -> None:
    # A process keeps the first settings of SoftHSM that it has loaded.
    line = run_command(sys.executable, "-c", APPEND_PROGRAM, cluster.cluster_file, uri)
    assert nuvale.Cluster(cluster.cluster_file).verify_receipt(line).payload == b"from Python"

    gateway = Gateway(cluster, key_file=uri).start_process()
    assert gateway.put_entry(0, 1, b"from the gateway").status == 200
    assert gateway.read_payloads(0) == [b"from Python", b"from the gateway"]
    assert gateway.send_request("GET", "/readyz", prefix="").status == 200
    assert "pin-value" not in gateway.read_log_text()


def test_a_wrong_uri_is_a_configuration_error(shared_cluster: LocalCluster) -> None:
    with pytest.raises(nuvale.ConfigurationError, match="module-path"):
        nuvale.Client(nuvale.Cluster(shared_cluster.cluster_file), "pkcs11:object=member")


@pytest.mark.parametrize(("options", "is_accepted"), [([], True), (["--valid-for", "1s"], False)])
def test_exported_tls_files_expire(
    cluster: LocalCluster, uri: str, tmp_path: Path, options: list[str], is_accepted: bool
) -> None:
    identity = ["--cluster", cluster.cluster_file, "--key", uri]
    run_command(BINARY, "certificates", "--output-dir", tmp_path, *identity, *options)
    time.sleep(2)
    context = ssl.create_default_context(cafile=tmp_path / "node-0.pem")
    context.load_cert_chain(tmp_path / "client.pem", tmp_path / "client.key.pem")
    context.set_alpn_protocols(["h2"])
    cluster.wait_for_metric(0, ("nuvale_epoch",), 1)
    connection = socket.create_connection(("127.0.0.1", cluster.base_port + 1), TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname="nuvale") as stream:
        if is_accepted:
            assert stream.recv(1)
        else:
            with pytest.raises(ssl.SSLError, match="EXPIRED"):
                stream.recv(1)


def test_tls_files_of_a_key_file_expire_after_30_days(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    identity = ["--cluster", shared_cluster.cluster_file, "--key", shared_cluster.get_key_file(0)]
    run_command(BINARY, "certificates", "--output-dir", tmp_path, *identity)
    check_expiry = ["openssl", "x509", "-noout", "-in", tmp_path / "client.pem", "-checkend"]
    run_command(*check_expiry, 29 * 86400)
    run_command(*check_expiry, 31 * 86400, expected_code=1)
