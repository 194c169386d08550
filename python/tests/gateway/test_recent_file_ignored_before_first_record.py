"""GW-9: a killed gateway keeps its checkpoint, also before the file has a record of its ledger."""

import fcntl
import json

import pytest

from gateway_support import Gateway


@pytest.mark.parametrize("is_locked", [False, True])
def test_a_restarted_gateway_has_its_last_checkpoint(cluster, tmp_path, is_locked):
    path = tmp_path / "checkpoint"
    gateway = Gateway(cluster, timeout_s=5, options=["--checkpoint-file", path])
    with path.with_suffix(".lock").open("w") as lock:
        if is_locked:
            fcntl.flock(lock, fcntl.LOCK_EX)
        [position] = gateway.start_process().put_entry(0, 0, b"entry").parse_positions()
        for name in [gateway.name, *cluster.node_ids]:
            cluster.stop_process(name)
    gateway.start_process()
    [record] = json.loads(path.read_text()).values()
    assert record["checkpoint"]["size"] > position
