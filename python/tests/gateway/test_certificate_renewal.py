"""The gateway follows the files of its certificate, and reports an expired one."""

import ssl
import time
from pathlib import Path

from gateway_support import Gateway
from support import LocalCluster, run_command, wait_until


def test_an_expired_certificate_is_not_ready_until_its_renewal(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"

    def create_certificate(*launcher: str) -> None:
        run_command(
            *(*launcher, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", 2),
            *("-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"),
            *("-out", tmp_path / "next.pem", "-keyout", tmp_path / "next.key"),
        )

    def get_readiness() -> int:
        return gateway.send_request("GET", "/readyz", prefix="").status

    create_certificate("faketime", "3 days ago")
    (tmp_path / "next.pem").replace(certificate)
    (tmp_path / "next.key").replace(key)
    probe_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    probe_context.check_hostname, probe_context.verify_mode = False, ssl.CERT_NONE
    options = ["--tls-certificate", certificate, "--tls-key", key]
    gateway = Gateway(shared_cluster, options=options, tls_context=probe_context).start_process()
    assert get_readiness() == 503
    assert gateway.get_metric("certificate_expiry_timestamp_seconds") < time.time()

    create_certificate()
    (tmp_path / "next.key").replace(key)
    wait_until(lambda: "keeping the previous" in gateway.read_log_text(), "the mismatch is logged")
    assert get_readiness() == 503
    assert "has expired" in gateway.read_log_text()

    (tmp_path / "next.pem").replace(certificate)
    wait_until(lambda: get_readiness() == 200, "the gateway is ready")
    gateway.tls_context = ssl.create_default_context(cafile=certificate)
    assert gateway.get_metric("certificate_expiry_timestamp_seconds") > time.time()
