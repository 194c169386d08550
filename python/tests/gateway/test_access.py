import signal
import socket
import ssl
import textwrap
from contextlib import ExitStack
from pathlib import Path

import pytest

from gateway_support import Gateway
from support import TIMEOUT_S, LocalCluster, run_command, wait_until


def test_a_request_without_the_token_is_refused(gateway: Gateway, stream_id: int) -> None:
    assert gateway.token_file.stat().st_mode & 0o777 == 0o600
    for value in ["", "Bearer ", f"Bearer {gateway.token[:-1]}", f"Basic {gateway.token}"]:
        headers = {"Authorization": value}
        assert gateway.put_entry(stream_id, 0, b"entry", headers=headers).status == 401
        for path in ["/openapi.json", "/entries", "/absent"]:
            assert gateway.send_request("GET", path, headers=headers).status == 401
    assert gateway.fetch_lines(f"/streams/{stream_id}/entries") == []


def test_a_token_file_may_come_from_a_text_editor_and_must_not_be_empty(
    shared_cluster: LocalCluster,
) -> None:
    gateway = Gateway(shared_cluster)
    gateway.token_file.write_bytes(b"\r\n")
    run_command(*gateway.command, expected_code=2)
    gateway.token_file.write_bytes(b"\xef\xbb\xbfsecret\r\n")
    assert gateway.start_process().send_request("GET", "/streams").status == 200
    assert shared_cluster.stop_process(gateway.name, signal.SIGTERM) == 0


@pytest.mark.parametrize("address", ["0.0.0.0:0", "[::]:0"])
def test_listening_beyond_loopback_needs_tls(shared_cluster: LocalCluster, address: str) -> None:
    run_command(*Gateway(shared_cluster).command[:-1], address, expected_code=2)


@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_tls_serves_a_client_that_verifies_the_certificate(
    shared_cluster: LocalCluster, stream_id: int, tmp_path: Path, encoding: str, newline: str
) -> None:
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    run_command(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway"),
        *("-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key),
    )
    tls_context = ssl.create_default_context(cafile=certificate)
    for path in certificate, key:
        path.write_text(path.read_text(), encoding, newline=newline)
    gateway = Gateway(
        shared_cluster,
        options=["--tls-certificate", certificate, "--tls-key", key],
        tls_context=tls_context,
    )
    assert gateway.start_process().put_entry(stream_id, 0, b"entry").status == 200


def create_certificates(tmp_path: Path) -> tuple[Path, Path]:
    """Returns the files of the leaf certificate and its key."""
    issuer_options = []
    for name in "root", "intermediate", "leaf":
        certificate, key = tmp_path / f"{name}.pem", tmp_path / f"{name}.key"
        run_command(
            *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}"),
            *("-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key),
            *("-addext", "keyUsage=keyCertSign,digitalSignature", *issuer_options),
        )
        issuer_options = ["-CA", certificate, "-CAkey", key]
    return certificate, key


@pytest.mark.parametrize("name", ["leaf.pem", "intermediate.pem", "leaf.key"])
def test_tls_names_the_text_that_disables_a_required_section(
    shared_cluster: LocalCluster, tmp_path: Path, name: str
) -> None:
    certificate, key = create_certificates(tmp_path)
    chain, text = tmp_path / "chain.pem", (tmp_path / name).read_text()
    command = Gateway(
        shared_cluster, options=["--tls-certificate", chain, "--tls-key", key]
    ).command
    for changed_text, expected_error in [
        (" " + text, "' ' precedes its `-----BEGIN`"),
        (textwrap.indent(text, "\t"), r"'\t' precedes its `-----BEGIN`"),
        ("# a comment without a newline" + text, "'e' precedes its `-----BEGIN`"),
        (text.replace("\n", " # a comment\n", 1), "line does not end with `-----`"),
    ]:
        (tmp_path / name).write_text(changed_text)
        chain.write_text(certificate.read_text() + (tmp_path / "intermediate.pem").read_text())
        run_command(*command, expected_code=2, expected_error=expected_error)


def test_the_error_for_a_key_without_line_breaks_omits_the_key(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    certificate, key = create_certificates(tmp_path)
    key.write_text(key.read_text().replace("\n", " "))
    gateway = Gateway(shared_cluster, options=["--tls-certificate", certificate, "--tls-key", key])
    assert shared_cluster.start_process(gateway.name, gateway.command).wait(TIMEOUT_S) == 2
    message = "a section has no line that starts with its `-----END` marker"
    assert gateway.read_log_text().endswith(f'"{key}": {message}\n')


def test_tls_ignores_trailing_white_space_and_disabled_sections_that_are_not_required(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    certificate, key = create_certificates(tmp_path)
    leaf, intermediate, root = (
        (tmp_path / f"{name}.pem").read_text() for name in ["leaf", "intermediate", "root"]
    )
    cross_signed_root = run_command(
        *("openssl", "req", "-x509", "-subj", "/CN=root", "-key", tmp_path / "root.key"),
        *("-CA", certificate, "-CAkey", key),
    )
    certificate.write_text(f"#{leaf}{leaf}#{intermediate}{intermediate}#{root}#{cross_signed_root}")
    for path in certificate, key:
        path.write_text(path.read_text().replace("\n", "\t\n"))
    gateway = Gateway(
        shared_cluster,
        options=["--tls-certificate", certificate, "--tls-key", key],
        tls_context=ssl.create_default_context(cafile=tmp_path / "root.pem"),
    )
    assert gateway.start_process().send_request("GET", "/streams").status == 200


@pytest.mark.parametrize(
    ("separator", "encoding"),
    [
        (b"\n", "utf-8-sig"),
        (b"", "utf-8"),
        (b" ", "utf-8"),
        (b"\n# -----BEGIN CERTIFICATE-----\n...\n-----END CERTIFICATE-----\n", "utf-8"),
        (b"\n\xc2\xa0-----BEGIN CERTIFICATE-----\n.\n\xc2\xa0-----END CERTIFICATE-----\n", "utf-8"),
        (b"\n -----BEGIN CERTIFICATE-----\n...\n-----END CERTIFICATE-----\n", "utf-8"),
        (b"\n", "utf-16"),
        (b"\n# old: -----BEGIN CERTIFICATE-----\n...\n-----END CERTIFICATE-----\n", "utf-8"),
        (b"\n# -----BEGIN CERTIFICATE-----\n# AAAA\n# -----END CERTIFICATE-----\n", "utf-8"),
        (b"\n  -----BEGIN CERTIFICATE-----\n  ...\n  -----END CERTIFICATE-----\n", "utf-8"),
    ],
)
def test_tls_serves_every_certificate_of_a_concatenated_chain(
    shared_cluster: LocalCluster, tmp_path: Path, separator: bytes, encoding: str
) -> None:
    certificate, key = create_certificates(tmp_path)
    intermediate = (tmp_path / "intermediate.pem").read_text().encode(encoding)
    certificate.write_bytes(certificate.read_bytes().rstrip() + separator + intermediate)
    gateway = Gateway(
        shared_cluster,
        options=["--tls-certificate", certificate, "--tls-key", key],
        tls_context=ssl.create_default_context(cafile=tmp_path / "root.pem"),
    )
    assert gateway.start_process().send_request("GET", "/streams").status == 200


def test_idle_connections_without_the_token_lock_nobody_out(
    shared_cluster: LocalCluster, stream_id: int
) -> None:
    gateway = Gateway(shared_cluster).start_process("prlimit", "--nofile=128")
    with ExitStack() as sockets:
        for _ in range(300):
            sockets.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
        assert gateway.put_entry(stream_id, 0, b"entry").status == 200


def test_range_reads_above_the_limit_are_refused_until_one_ends(
    shared_cluster: LocalCluster, stream_id: int
) -> None:
    gateway = Gateway(shared_cluster).start_process()
    with ExitStack() as followers:
        for _ in range(64):
            response = gateway.open_response("GET", f"/entries?from={2**40}&follow=true")
            assert followers.enter_context(response).status == 200
        assert gateway.send_request("GET", "/entries").parse_error() == (503, "overloaded", None)
        assert gateway.put_entry(stream_id, 0, b"entry").status == 200
    wait_until(lambda: gateway.send_request("GET", "/entries?count=1").status == 200, "it reads")


def test_unfinished_bodies_share_a_bounded_budget(
    shared_cluster: LocalCluster, stream_id: int
) -> None:
    gateway = Gateway(shared_cluster).start_process()
    too_long = {"Content-Length": str(2**40)}
    assert gateway.put_entry(stream_id, 0, None, headers=too_long).status == 413
    head = f"POST /v1/verify HTTP/1.1\r\nAuthorization: Bearer {gateway.token}\r\n"
    with ExitStack() as sockets:
        for _ in range(4):
            sender = sockets.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
            sender.sendall(f"{head}Content-Length: {64 << 20}\r\n\r\n".encode() + bytes(63 << 20))
        response = gateway.put_entries(stream_id, 0, b"x\n" * 50_000)
        assert response.parse_error() == (503, "overloaded", "unknown")
    wait_until(lambda: gateway.put_entries(stream_id, 0, b"x\n" * 9000).status == 200, "it appends")
