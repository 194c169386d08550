"""Runs the commands of deploy/container without a container engine.

Each service is process 1 of a PID namespace, with its user. Its volumes are paths of the host.
"""

import os
import shlex
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from string import Template
from typing import Any

import pytest
import yaml

import nuvale

from support import (
    BINARY,
    REPOSITORY,
    TIMEOUT_S,
    LocalCluster,
    reserve_ports,
    run_command,
    wait_until,
)

CONTAINER_DIRECTORY = REPOSITORY / "deploy/container"
AS_INIT = ["unshare", "--pid", "--fork", "--kill-child"]


@pytest.fixture
def root() -> Iterator[Path]:
    """Has the image's executables. Other users may enter it."""
    if os.geteuid() != 0 or subprocess.run([*AS_INIT, "true"]).returncode != 0:
        pytest.skip("the test needs root and PID namespaces")
    with tempfile.TemporaryDirectory(prefix="nuvale-") as name:
        Path(name).chmod(0o755)
        for executable_name in "nuvale", "nuvale-enclave":
            shutil.copy(BINARY.with_name(executable_name), name)
        yield Path(name)


def stop_container(process: subprocess.Popen[bytes]) -> int:
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    os.kill(int(children.read_text()), signal.SIGTERM)
    return process.wait(TIMEOUT_S)


def load_services(host_directory: Path) -> Any:
    variables = dict(line.split("=") for line in (host_directory / ".env").read_text().splitlines())
    text = Template((host_directory / "compose.yaml").read_text()).safe_substitute(variables)
    return yaml.safe_load(text)["services"]


def start_service(root: Path, host_directory: Path, service: Any) -> subprocess.Popen[bytes]:
    mounts = dict(volume.split(":")[1::-1] for volume in service["volumes"])

    def map_path(word: str) -> str:
        if not word.startswith("/"):
            return word
        (target,) = (target for target in mounts if Path(word).is_relative_to(target))
        return str(host_directory / mounts[target] / Path(word).relative_to(target))

    user_id, group_id = service["user"].split(":")
    groups = ",".join([group_id, *service.get("group_add", [])])
    as_user = ["setpriv", f"--reuid={user_id}", f"--regid={group_id}", f"--groups={groups}"]
    command = [root / service["entrypoint"][0], *map(map_path, shlex.split(service["command"]))]
    with (host_directory / "services.log").open("ab") as log:
        arguments = [*AS_INIT, *as_user, "--pdeathsig=KILL", *command]
        return subprocess.Popen(arguments, stderr=log)


def test_three_sites_survive_the_loss_of_one(root: Path) -> None:
    with ExitStack() as resources:
        variables = {
            "BASE_PORT": str(reserve_ports(36, resources)),
            "PATH": f"{root}:{os.environ['PATH']}",
        }
        sites = [",".join(["127.0.0.1"] * 3)] * 3
        script = CONTAINER_DIRECTORY / "create-three-sites"
        run_command(script, root / "ledger", *sites, env=os.environ | variables)
        lines = (CONTAINER_DIRECTORY / "Containerfile").read_text().splitlines()
        create_volume = next(
            line.split()[1:-1] for line in lines if line.endswith(" /run/nuvale-enclave")
        )

        processes, health_checks = {}, []
        for host_directory in root.glob("ledger/site-*/node-*"):
            run_command(*create_volume, host_directory / "socket")
            services = load_services(host_directory)
            health_checks.append(services["node"]["healthcheck"]["test"][1:])
            for name, service in services.items():
                process = resources.enter_context(start_service(root, host_directory, service))
                resources.callback(process.kill)
                processes[host_directory, name] = process
        assert len(processes) == 18
        wait_until(
            lambda: all(
                subprocess.run(it, capture_output=True).returncode == 0 for it in health_checks
            ),
            "all health checks pass",
        )

        clients = root / "ledger/clients"
        cluster = nuvale.Cluster(clients / "cluster.toml")
        writer = nuvale.Client(cluster, clients / "members/0.key", timeout=TIMEOUT_S).open_stream()
        writer.append(b"with three sites")
        for host_directory in root.glob("ledger/site-a/node-*"):
            assert stop_container(processes[host_directory, "node"]) == 0
            assert stop_container(processes[host_directory, "enclave"]) == 128 + signal.SIGTERM
        assert writer.append(b"with two sites").sequence == 1


def test_a_command_that_has_no_handler_ends_on_sigterm_as_process_1(
    root: Path, tmp_path: Path
) -> None:
    run_command(BINARY, "init", "--cluster-dir", tmp_path, "--nodes", 4, "--members", 1)
    os.mkfifo(tmp_path / "input")
    command = [*AS_INIT, BINARY, "verify", "--cluster", tmp_path, tmp_path / "input"]
    # Opening the FIFO returns once the command has opened it too.
    with subprocess.Popen(command) as process, (tmp_path / "input").open("w"):
        assert stop_container(process) == 128 + signal.SIGTERM


def test_an_image_without_ca_certificates_is_named(stopped_cluster: LocalCluster) -> None:
    directory = stopped_cluster.directory
    (directory / "empty").mkdir()
    (directory / "empty.pem").touch()
    (directory / "nodes/0/node.toml").write_text("[archive]\nurl = 's3://bucket/ledger'\n")
    variables = {
        "SSL_CERT_FILE": str(directory / "empty.pem"),
        "SSL_CERT_DIR": str(directory / "empty"),
        # This test has reserved the port, and the node fails before it connects.
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{stopped_cluster.base_port + 7}",
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }
    command = [BINARY, "node", "--cluster-dir", directory, "--node", 0]
    run_command(*command, env=variables, expected_code=2, expected_error="No CA certificates")


def test_logs_are_rotated_and_the_enclave_does_not_swap() -> None:
    services = yaml.safe_load((CONTAINER_DIRECTORY / "compose.yaml").read_text())["services"]
    for service in services.values():
        assert {"max-size", "max-file"} <= service["logging"]["options"].keys()
    assert services["enclave"]["memswap_limit"] == services["enclave"]["mem_limit"]
