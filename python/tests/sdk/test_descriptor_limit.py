"""Clients that cannot open a descriptor or start a thread give no verdict, and recover."""

import itertools
import os
import resource
import shutil
import subprocess
import sys
from contextlib import closing

from gateway_support import Gateway
from support import BINARY, TIMEOUT_S, run_command, wait_until

PRELUDE = """
import contextlib, os, resource, sys
import nuvale

cluster_file, key_file, *arguments = sys.argv[1:]
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))

@contextlib.contextmanager
def exhaust_descriptors(free_count=0):
    descriptors = []
    with contextlib.suppress(OSError):
        while True:
            descriptors.append(os.dup(1))
    for _ in range(free_count):
        os.close(descriptors.pop())
    try:
        yield
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
"""
APPEND_PROGRAM = """
stream_id, count = map(int, arguments)

def append_and_verify(timeout):
    cluster = nuvale.Cluster(cluster_file)
    client = nuvale.Client(cluster, key_file, timeout=timeout)
    receipt = client.open_stream(stream_id, first_sequence=count).append(b"entry")
    assert client.get_receipt(stream_id, count).position == receipt.position
    assert client.get_next_sequence(stream_id) == count + 1
    assert cluster.verify_lines([it.to_json() for it in client.list_receipts(stream_id)]) > count

try:
    with exhaust_descriptors(free_count=count):
        append_and_verify(0.3)
except (OSError, nuvale.UnavailableError, nuvale.OutcomeUnknownError):
    print("failed")
append_and_verify(60)
"""
RELOAD_PROGRAM = """
cluster, (epoch_file, receipt) = nuvale.Cluster(cluster_file), arguments
os.rename(epoch_file, cluster_file.replace(".toml", ".epochs.json"))
with exhaust_descriptors(), contextlib.suppress(OSError):
    cluster.verify_receipt(receipt)
cluster.verify_receipt(receipt)
"""
SAVE_PROGRAM = """
import time

epoch_file = cluster_file.replace(".toml", ".epochs.json")
limits = resource.getrlimit(resource.RLIMIT_FSIZE)
# Each write to a file fails, as on a full disk.
resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
client = nuvale.Client(nuvale.Cluster(cluster_file), key_file, timeout=60)
receipt = client.open_stream().append(b"entry")
assert not os.path.exists(epoch_file)
resource.setrlimit(resource.RLIMIT_FSIZE, limits)
deadline = time.monotonic() + 30
while not os.path.exists(epoch_file):
    assert time.monotonic() < deadline, f"the client does not write {epoch_file} again"
    client.get_next_sequence(0)
    time.sleep(0.05)
nuvale.Cluster(cluster_file).verify_receipt(receipt.to_json())
"""


def run_with_limit(descriptor_limit, *arguments, **options):
    command = ["prlimit", f"--nofile={descriptor_limit}", BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, **options)


def test_python_gives_no_verdict_without_descriptors(shared_cluster, stream_id):
    command = [sys.executable, "-c", PRELUDE + APPEND_PROGRAM]
    command += [shared_cluster.cluster_file, shared_cluster.get_key_file(), stream_id]
    outputs = [run_command(*command, free_count) for free_count in range(16)]
    assert outputs[0] == "failed\n"


def test_an_epoch_file_is_read_again_once_a_descriptor_is_free(cluster, tmp_path):
    genesis = shutil.copy(cluster.cluster_file, tmp_path)
    cluster.change_configuration("--max-streams-per-member=2000")
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(), "--timeout=60s"]
    receipt = run_command(BINARY, "append", *options, "--lines=-", input="entry\n")
    epoch_file = shutil.copy(cluster.directory / "cluster.epochs.json", tmp_path / "next.json")
    arguments = [genesis, cluster.get_key_file(), epoch_file, receipt]
    run_command(sys.executable, "-c", PRELUDE + RELOAD_PROGRAM, *arguments)


def test_a_failed_write_of_the_epoch_file_is_retried(cluster, tmp_path):
    genesis = shutil.copy(cluster.cluster_file, tmp_path)
    cluster.change_configuration("--max-streams-per-member=2000")
    run_command(sys.executable, "-c", PRELUDE + SAVE_PROGRAM, genesis, cluster.get_key_file())


def test_commands_exit_3_without_descriptors_or_threads(shared_cluster, stream_id, tmp_path):
    cluster_option, receipts = f"--cluster={shared_cluster.cluster_file}", tmp_path / "receipts"
    options = [cluster_option, "--key", shared_cluster.get_key_file(), "--stream", stream_id]
    options += ["--checkpoint-file", tmp_path / "checkpoint"]
    append = ["append", *options, "--first-sequence=0", "--lines=-"]
    receipts.write_text(run_command(BINARY, *append, "--timeout=60s", input="entry\n"))
    for arguments in [
        ["verify", cluster_option, receipts],
        [*append, "--timeout=0.3"],
        ["receipt", *options, "--sequence=0", "--timeout=0.3"],
    ]:
        # No address space has a stack of this size, so every thread fails to start.
        environment = os.environ | {"RUST_MIN_STACK": str(1 << 62)}
        results = itertools.chain(
            [run_with_limit(256, *arguments, input="entry\n", env=environment)],
            (run_with_limit(limit, *arguments, input="entry\n") for limit in range(4, 32)),
        )
        for result in results:
            assert result.returncode in (0, 3), result
            assert "damaged" not in result.stderr
            assert result.stdout or result.returncode == 3


def test_a_gateway_gives_no_verdict_without_descriptors(cluster, stream_id, tmp_path):
    receipt = cluster.create_client().open_stream(stream_id).append(b"first")
    options = ["--checkpoint-file", tmp_path / "checkpoint"]
    gateway = Gateway(cluster, timeout_s=1, options=options).start_process()
    process, path = cluster.processes[gateway.name], f"/streams/{stream_id}/entries"
    requests = [
        ("POST", "/verify", receipt.to_json()),
        ("GET", f"{path}/0", None),
        ("PUT", f"{path}/1", b"second"),
        ("GET", path, None),
    ]

    def get_status(connection, method, route, body):
        headers = {"Authorization": f"Bearer {gateway.token}"}
        connection.request(method, "/v1" + route, body, headers)
        with connection.getresponse() as response:
            assert response.read()
            return response.status

    # Without a descriptor, the gateway cannot accept a connection.
    connections = [cluster.enter_context(closing(gateway.create_connection())) for _ in requests]
    assert all(get_status(connection, *requests[0]) == 200 for connection in connections)
    limits = resource.prlimit(process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    statuses = {get_status(connections.pop(), *request) for request in requests}
    assert {200} < statuses <= {200, 500, 503, 504}
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, limits)
    wait_until(
        lambda: all(gateway.send_request(*request).status == 200 for request in requests),
        "the gateway recovers",
    )
    cluster.stop_process(gateway.name)
    assert "panicked" not in gateway.read_log_text()
