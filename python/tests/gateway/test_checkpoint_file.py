"""The checkpoint file that gateways and commands share."""

import fcntl
import json
import shutil
from contextlib import ExitStack

from gateway_support import Gateway
from support import BINARY, run_command, wait_until


def run_member_command(cluster, *arguments, **options):
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    return run_command(BINARY, *arguments, *identity, **options)


def read_stored_size(path):
    [record] = json.loads(path.read_text()).values()
    return record["checkpoint"]["size"]


def test_a_symbolic_link_keeps_leading_to_the_checkpoint(shared_cluster, stream_id, tmp_path):
    link, target = tmp_path / "link", tmp_path / "volume/checkpoint"
    target.parent.mkdir()
    link.symlink_to("volume/checkpoint")
    options = ["--checkpoint-file", link, "--stream", stream_id, "--timeout=60s", "--lines=-"]
    for _ in range(2):
        receipt = json.loads(run_member_command(shared_cluster, "append", *options, input="entry"))
        assert link.is_symlink()
        assert read_stored_size(target) > receipt["position"]


def test_the_locks_of_a_suspended_process_block_no_append(shared_cluster, stream_id, tmp_path):
    path = tmp_path / "checkpoint"
    gateway = Gateway(shared_cluster, options=["--checkpoint-file", path]).start_process()
    assert gateway.put_entry(stream_id, 0, b"first").status == 200
    shared_cluster.stop_process(gateway.name)
    options = ["--checkpoint-file", path, "--stream", stream_id, "--timeout=60s", "--lines=-"]
    with ExitStack() as locks:
        for locked_path in [*tmp_path.glob("*.lock"), *tmp_path.glob("*.recent*")]:
            fcntl.flock(locks.enter_context(locked_path.open()), fcntl.LOCK_EX)
        run_member_command(shared_cluster, "append", *options, input="second")
        assert list(tmp_path.glob("*.pending/*.json"))
        [position] = gateway.start_process().put_entry(stream_id, 2, b"third").parse_positions()
    gateway.put_entry(stream_id, 3, b"fourth")
    wait_until(lambda: read_stored_size(path) > position, "the file has the checkpoint")
    wait_until(lambda: not list(tmp_path.glob("*.pending/*")), "no record is pending")


def test_the_epoch_of_a_receipt_is_saved_before_the_response(cluster, tmp_path):
    directory = tmp_path / "gateway"
    directory.mkdir()
    gateway = Gateway(cluster, options=["--checkpoint-file", directory / "checkpoint"])
    gateway.command[gateway.command.index(cluster.cluster_file)] = shutil.copy(
        cluster.cluster_file, directory
    )
    gateway.start_process()
    cluster.change_configuration("--revoke", "member:3")
    [receipt] = gateway.put_entry(0, 0, b"entry").parse_lines()
    for name in [gateway.name, *cluster.node_ids]:
        cluster.stop_process(name)
    # As if the directory of cluster.toml were read-only.
    (directory / "cluster.epochs.json").unlink()
    assert (
        gateway.start_process().send_request("POST", "/verify", json.dumps(receipt)).status == 200
    )


def test_a_gateway_is_not_ready_while_its_checkpoint_is_not_synced(
    shared_cluster, stream_id, tmp_path
):
    options = ["--checkpoint-file", tmp_path / "checkpoint"]
    gateway = Gateway(shared_cluster, options=options).start_process()

    def get_readiness():
        return gateway.send_request("GET", "/readyz", prefix="").status

    (tmp_path / "broken").symlink_to("missing/file")
    lock_path = (tmp_path / "broken").replace(tmp_path / "checkpoint.lock")
    assert gateway.put_entry(stream_id, 0, b"entry").status == 200
    wait_until(lambda: get_readiness() == 503, "the gateway is not ready")
    lock_path.unlink()
    wait_until(lambda: get_readiness() == 200, "the gateway is ready")


def test_a_checkpoint_from_before_the_first_record_is_loaded(cluster, tmp_path):
    path = tmp_path / "checkpoint"
    tmp_path.chmod(0o770)
    options = ["--checkpoint-file", path, "--timeout=60s"]
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        run_member_command(cluster, "append", *options, "--lines=-", input="entry")
    [record] = tmp_path.glob("*.pending/*.json")
    record.write_text(record.read_text().replace('"size":1', '"size":2', 1))
    run_member_command(cluster, "read", *options, expected_code=2)
    assert record.parent.stat().st_mode == tmp_path.stat().st_mode


def test_a_gateway_keeps_its_own_file_if_the_checkpoint_file_is_deleted(
    shared_cluster, stream_id, tmp_path
):
    path = tmp_path / "checkpoint"
    gateway = Gateway(shared_cluster, options=["--checkpoint-file", path]).start_process()
    path.unlink()
    for sequence in range(2):
        [position] = gateway.put_entry(stream_id, sequence, b"entry").parse_positions()
        wait_until(
            lambda size=position: path.exists() and read_stored_size(path) > size,
            "the checkpoint is synced",
        )
    assert list(tmp_path.glob("*.recent*"))
