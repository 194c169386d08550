"""Cutoff proofs in Python, the gateway and the command line."""

import asyncio
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest

import nuvale

from clock_support import recover_all_nodes
from gateway_support import Gateway
from support import BINARY, LocalCluster, run_command


def get_next_time() -> datetime:
    """A time after every committed entry, and before every later one."""
    time.sleep(0.002)
    cutoff_time = datetime.now(timezone.utc)
    time.sleep(0.002)
    return cutoff_time


def test_a_cutoff_is_exact_for_an_empty_ledger_and_across_epochs(cluster: LocalCluster) -> None:
    client, times = cluster.create_client(), [get_next_time()]
    assert client.prove_cutoff(times[0]).checkpoint.size == 0
    writer = client.open_stream()
    writer.append(b"entry")
    times.append(get_next_time())
    cluster.change_configuration("--max-streams-per-member", 2000)
    times.append(get_next_time())
    # The configuration record is the last leaf, and the new epoch is idle.
    assert client.prove_cutoff(times[2]).checkpoint.size == 2
    receipt = writer.append(b"entry")
    times.append(get_next_time())

    cutoffs = [cluster.create_client().prove_cutoff(item) for item in [date(1970, 1, 1), *times]]
    assert [cutoff.checkpoint.size for cutoff in cutoffs] == [0, 0, 1, 2, 3]
    assert [cutoff.includes(receipt) for cutoff in cutoffs] == [False] * 4 + [True]
    assert cutoffs[-1].checkpoint == client.get_checkpoint()
    assert timedelta() <= cutoffs[-1].time - times[-1] < timedelta(milliseconds=1)
    asynchronous = cluster.create_client(client_class=nuvale.AsyncClient)
    assert asyncio.run(asynchronous.prove_cutoff(times[1])).checkpoint.size == 1

    # A third party has only the genesis.
    genesis = cluster.directory.parent / "cluster.toml"
    genesis.write_bytes(cluster.cluster_file.read_bytes())
    line, third_party = cutoffs[2].to_json(), nuvale.Cluster(genesis)
    assert third_party.verify_cutoff(line).checkpoint == cutoffs[2].checkpoint
    with pytest.raises(nuvale.VerificationError, match="signature is invalid"):
        nuvale.Cluster(genesis).verify_cutoff(line.replace('"size":1,', '"size":2,', 1))
    with pytest.raises(nuvale.VerificationError, match="not a cutoff"):
        third_party.verify_cutoff(receipt.to_json())
    with pytest.raises(ValueError, match="in the future"):
        client.prove_cutoff(date(2999, 1, 1))


def test_every_receipt_of_an_entry_is_on_the_same_side_of_a_cutoff(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    client = cluster.create_client()
    writer = client.open_stream()
    originals = [writer.append(b"payment") for _ in range(200)]
    fetched = list(client.list_receipts(0))
    block_times = client.get_block_times(range(200))
    # Fetched receipts share certificates, so their own times misjudge some of these cutoffs.
    cutoff_times = block_times[10::10]
    assert any(
        block_time < cutoff_time <= receipt.recorded_at
        for cutoff_time in cutoff_times
        for block_time, receipt in zip(block_times, fetched, strict=False)
    )
    cutoff_file, receipt_file = tmp_path / "cutoff.json", tmp_path / "receipts.jsonl"
    for cutoff_time in cutoff_times:
        cutoff = client.prove_cutoff(cutoff_time)
        expected = [block_time < cutoff_time for block_time in block_times]
        cutoff_file.write_text(cutoff.to_json())
        for receipts in originals, fetched:
            assert list(map(cutoff.includes, receipts)) == expected
            with receipt_file.open("wb") as file:
                nuvale.write_receipts(receipts, file)
            verify = [BINARY, "verify", "--cluster", cluster.cluster_file]
            lines = run_command(*verify, cutoff_file, receipt_file).splitlines()[1:-1]
            assert ["is before the cutoff" in line for line in lines] == expected
    run_command(*verify, receipt_file, cutoff_file, expected_error="before the receipts")


def test_a_cutoff_under_load_stays_the_same_after_a_node_fails(cluster: LocalCluster) -> None:
    clients = [cluster.create_client(member_id) for member_id in range(1, 4)]
    cutoffs = []
    with cluster.run_load(1), ThreadPoolExecutor() as pool:
        for round_index in range(12):
            if round_index == 6:
                cluster.stop_process(0)
            cutoff_time = datetime.now(timezone.utc) + timedelta(milliseconds=20)
            results = list(pool.map(nuvale.Client.prove_cutoff, clients, [cutoff_time] * 3))
            assert len({result.checkpoint for result in results}) == 1
            cutoffs.append(results[0])
    final = clients[0].prove_cutoff(get_next_time()).checkpoint
    block_times = clients[0].get_block_times(range(final.size))
    assert cutoffs[0].checkpoint.size < cutoffs[-1].checkpoint.size
    for cutoff in cutoffs:
        assert cutoff.checkpoint.size == sum(item < cutoff.time for item in block_times)


def test_the_gateway_proves_a_cutoff_and_relates_receipts_to_it(cluster: LocalCluster) -> None:
    gateway, bodies = Gateway(cluster).start_process(), []
    for sequence in range(2):
        bodies.append(gateway.put_entry(0, sequence, b"entry").body)
        text = get_next_time().isoformat().replace("+00:00", "Z")
        bodies.insert(0, gateway.send_request("GET", f"/cutoff?time={text}").body)
    bodies.append(gateway.put_entry(0, 2, b"entry").body)
    second, first = (json.loads(body)["cutoff"] for body in bodies[:2])
    (report,) = gateway.send_request("POST", "/verify", b"".join(bodies)).parse_lines()
    assert report["is_valid"]
    assert report["cutoff_relations"] == [
        {"line_number": 3, "position": 0, "before_cutoff": first},
        {"line_number": 4, "position": 1, "after_cutoff": first, "before_cutoff": second},
        {"line_number": 5, "position": 2, "after_cutoff": second},
    ]
    for query in "", "?time=yesterday", "?time=2999-01-01":
        response = gateway.send_request("GET", f"/cutoff{query}")
        assert response.parse_error()[:2] == (400, "invalid_request")


def test_a_cutoff_of_dropped_entries_includes_no_entry_that_replaces_them(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    genesis, backup = tmp_path / "genesis/cluster.toml", tmp_path / "backup"
    genesis.parent.mkdir()
    shutil.copy(cluster.cluster_file, genesis)
    cluster.create_client().open_stream().append(b"kept")
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    shutil.copytree(cluster.directory / "nodes", backup)
    cluster.start_all_nodes()
    client = cluster.create_client(1)
    writer = client.open_stream()
    dropped = [writer.append(b"dropped") for _ in range(3)]
    cutoff = client.prove_cutoff(get_next_time())
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
    shutil.rmtree(cluster.directory / "nodes")
    backup.rename(cluster.directory / "nodes")
    cutoff_file, receipt_file = tmp_path / "cutoff.json", tmp_path / "receipt.json"
    receipt_file.write_text(dropped[-1].to_json())
    recover_all_nodes(cluster, "--accept-unproved-tail", "--receipts", receipt_file)
    cluster.start_all_nodes()
    client = cluster.create_client(2)
    late = client.open_stream().append(b"late")
    assert late.position < cutoff.checkpoint.size

    # The verifier has only the genesis, and learns of the recovery from the receipt.
    message = "acknowledged entries of epoch 0 from position 1 on may be lost"
    cutoff_file.write_text(cutoff.to_json())
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(2)]
    entry = ["--stream", late.stream_id, "--sequence", late.sequence]
    receipt_file.write_text(run_command(BINARY, "receipt", *identity, *entry))
    verify = [BINARY, "verify", "--cluster", genesis, cutoff_file, receipt_file]
    assert "is before" not in run_command(*verify, expected_code=1, expected_error=message)
    current = client.prove_cutoff(get_next_time())
    for proof, receipt in (cutoff, late), (current, dropped[0]):
        with pytest.raises(nuvale.VerificationError, match=message):
            proof.includes(receipt)
    run_audit(cluster, cutoff_file, expected_code=1, expected_error="lost_tail")


def run_audit(cluster: LocalCluster, proof_file: Path, **expectations: Any) -> Any:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.directory / "auditor.key"]
    options = ["--json", "--timeout", "50s", "--receipts", proof_file]
    return json.loads(run_command(BINARY, "audit", *identity, *options, **expectations))


def test_an_audit_recomputes_cutoffs_up_to_the_newest_entry(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    client, lines, proof_file = cluster.create_client(), [], tmp_path / "cutoffs.jsonl"
    writer = client.open_stream()
    for index in range(4):
        lines.append(client.prove_cutoff(get_next_time()).to_json())
        if index == 2:
            cluster.change_configuration("--max-streams-per-member", 2000)
        writer.append(b"entry")
    lines.append(client.prove_cutoff(get_next_time()).to_json())
    proof_file.write_text("\n".join(lines))
    assert run_audit(cluster, proof_file)["unchecked_cutoffs"] == []
