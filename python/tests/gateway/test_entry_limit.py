"""Idle gateways and commands after a change of max_entry_bytes."""

import shutil
import signal
import subprocess

import pytest
from firewall_support import move_client_port

import nuvale

from gateway_support import Gateway, lower_entry_limit
from support import BINARY, run_command


def test_a_changed_entry_limit_applies_to_the_whole_next_request(cluster, tmp_path):
    def copy_genesis(name):
        (tmp_path / name).mkdir()
        return shutil.copy(cluster.cluster_file, tmp_path / name)

    def set_limit(byte_count):
        cluster.change_configuration("--max-entry-bytes", byte_count)
        (cluster.directory / "change.json").unlink()

    def append_file(stream_id, expected_code):
        options = ["--cluster", command_genesis, "--key", cluster.get_key_file(1), "--timeout=60s"]
        arguments = ["--stream", stream_id, "--first-sequence=0", "--lines", path]
        return run_command(BINARY, "append", *options, *arguments, expected_code=expected_code)

    gateway, command_genesis, path = Gateway(cluster), copy_genesis("command"), tmp_path / "lines"
    gateway.command[gateway.command.index(cluster.cluster_file)] = copy_genesis("gateway")
    assert gateway.start_process().put_entry(0, 0, b"first").status == 200
    path.write_bytes((b"s" * 1000 + b"\n") * 300 + b"L" * 100_000)

    set_limit(100_000)
    assert len(gateway.put_entries(0, 1, path.read_bytes()).parse_lines()) == 301
    assert len(append_file(0, expected_code=0).splitlines()) == 301
    set_limit(2000)
    assert gateway.put_entries(0, 302, path.read_bytes()).status == 413
    assert gateway.fetch_lines("/streams/0")[0]["next_sequence"] == 302
    assert append_file(1, expected_code=1) == ""


def test_a_running_command_stops_at_an_entry_above_a_lowered_limit(cluster):
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(), "--timeout=60s"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    process = cluster.start_process("append", [BINARY, "append", *options, "--lines=-"], **pipes)
    process.stdin.write(b"before the change\n")
    assert process.stdout.readline()
    cluster.change_configuration("--max-entry-bytes", 2000)
    process.stdin.write(b"after the change\n")
    assert process.stdout.readline()
    assert process.communicate(b"L" * 3000 + b"\n" + b"later\n" * 50)[0] == b""
    assert (process.returncode, cluster.create_client().get_next_sequence(0)) == (1, 2)


# The ninth writer of a client uses gRPC.
@pytest.mark.parametrize(("first_sequence", "writer_count"), [(None, 9), (0, 1)])
def test_an_idle_writer_rejects_an_entry_above_a_lowered_limit(
    cluster, tmp_path, first_sequence, writer_count
):
    genesis = nuvale.Cluster(shutil.copy(cluster.cluster_file, tmp_path))
    client = nuvale.Client(genesis, cluster.get_key_file())
    writers = []
    for stream_id in range(writer_count):
        writers.append(client.open_stream(stream_id, first_sequence=first_sequence))
        writers[-1].append(b"opens the call")
    del writers[:-1]
    lower_entry_limit(cluster)
    with pytest.raises(nuvale.RejectedError, match="max_entry_bytes = 2000"):
        writers[0].append(bytes(3000))


def test_a_disconnected_writer_applies_a_lowered_limit_to_new_entries(cluster, tmp_path):
    def open_writer(stream_id, first_sequence):
        (tmp_path / str(stream_id)).mkdir()
        genesis = nuvale.Cluster(shutil.copy(cluster.cluster_file, tmp_path / str(stream_id)))
        client = nuvale.Client(genesis, cluster.get_key_file(), timeout=30)
        writer = client.open_stream(stream_id, first_sequence=first_sequence)
        writer.append(b"opens the call")
        return writer

    writer, repeating_writer = open_writer(0, None), open_writer(1, 0)
    original = cluster.create_client().open_stream(1).append(bytes(3000))
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    cluster.start_all_nodes()
    lower_entry_limit(cluster)
    with pytest.raises(nuvale.IncompleteAppendError) as error:
        writer.append_many([b"short", bytes(3000)])
    assert list(map(type, error.value.outcomes)) == [nuvale.Receipt, nuvale.RejectedError]
    assert writer.append(b"later").sequence == 2
    assert repeating_writer.append(bytes(3000)).position == original.position


def test_a_repeat_of_an_entry_above_a_lowered_limit_gets_its_receipt(cluster, tmp_path):
    original = cluster.create_client().open_stream(first_sequence=0).append(bytes(3000))
    cluster.change_configuration("--max-entry-bytes", 2000)
    writer = cluster.create_client().open_stream(first_sequence=0)
    assert writer.append(bytes(3000)).position == original.position
    with pytest.raises(nuvale.RejectedError):
        writer.append(b"N" * 3000)

    path, gateway = tmp_path / "lines", Gateway(cluster).start_process()
    assert gateway.put_entry(0, 0, bytes(3000)).status == 200
    assert gateway.put_entry(0, 1, bytes(3000)).status == 413
    path.write_bytes(bytes(3000))
    (tmp_path / "small").write_bytes(b"small")
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(), "--timeout=60s"]
    command = [BINARY, "append", *options, "--first-sequence=0", path, tmp_path / "small"]
    assert run_command(*command, path, expected_code=1) == ""
    assert len(run_command(*command).splitlines()) == 2


def test_a_gateway_accepts_the_repeat_of_another_writers_entry_above_a_lowered_limit(cluster):
    gateway = Gateway(cluster).start_process()
    assert gateway.put_entry(0, 0, b"opens the writer").status == 200
    original = cluster.create_client().open_stream(first_sequence=1).append(bytes(3000))
    cluster.change_configuration("--max-entry-bytes", 2000)
    # A request with several entries makes the gateway fetch the new epoch.
    assert gateway.put_entries(1, 0, b"first\nsecond\n").status == 200
    response = gateway.put_entry(0, 1, bytes(3000))
    assert (response.status, response.parse_lines()[0].get("position")) == (200, original.position)
    assert gateway.put_entry(0, 2, bytes(3000)).status == 413
    assert gateway.put_entry(0, 2, b"next").status == 200


def test_a_repeated_bulk_request_needs_no_quorum_for_the_limit(cluster):
    gateway = Gateway(cluster).start_process()
    positions = gateway.put_entries(0, 0, b"a\nb\n").parse_positions()
    for node_id in (0, 1):
        list(cluster.create_client(pinned_node=node_id).read(0, 2, min_size=2))
    for node_id in (2, 3):
        cluster.stop_process(node_id)
    assert gateway.put_entries(0, 0, b"a\nb\n").parse_positions() == positions


def test_a_running_command_adopts_a_raised_limit(cluster, tmp_path):
    genesis = shutil.copy(cluster.cluster_file, tmp_path)
    options = ["--cluster", genesis, "--key", cluster.get_key_file(), "--timeout=60s"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    process = cluster.start_process("append", [BINARY, "append", *options, "--lines=-"], **pipes)
    process.stdin.write(b"before the change\n")
    assert process.stdout.readline()
    cluster.change_configuration("--max-entry-bytes", 100000)
    process.communicate(b"L" * 100_000 + b"\n" + b"L" * 100_001 + b"\nlater\n")
    assert (process.returncode, cluster.create_client().get_next_sequence(0)) == (1, 2)


def test_nodes_that_were_just_cut_off_confirm_no_entry_limit(cluster):
    gateway = Gateway(cluster, timeout_s=4).start_process()
    # Nodes 0 and 1 stay ready until their pings time out.
    for node_id in 2, 3:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    response = gateway.put_entries(0, 0, b"first\nsecond\n")
    assert response.status == 503
    assert b"no quorum has confirmed max_entry_bytes" in response.body


def test_nodes_of_an_idle_ledger_confirm_the_entry_limit_without_a_quorum(stopped_cluster):
    cluster = stopped_cluster
    for node_id in 2, 3:
        move_client_port(cluster, node_id)
    cluster.start_all_nodes()
    response = Gateway(cluster).start_process().put_entries(0, 0, b"first\nsecond\n")
    assert response.parse_positions() == [0, 1]
