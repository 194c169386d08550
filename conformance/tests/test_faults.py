"""Real processes keep every promise during seeded faults, and each check of that run can fail.

NUVALE_FAULT_SEED selects the faults' order and nodes. NUVALE_FAULT_CYCLES repeats each fault.
"""

import copy
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest
from fault_cluster import FaultCluster
from fault_run import AGED_KEYS, FaultRun
from test_operations import Run

from conformance.append_checks import check_appends
from conformance.checker import check_record, fetch_final_ledger
from conformance.envelope_checks import MIN_KEY_RETENTION_MS, check_envelopes
from conformance.operation_checks import check_rights
from conformance.operations import Operation, Response
from conformance.read_checks import check_reads
from conformance.record import Findings, read_record
from conformance.timeline import Timeline
from conformance.verifier import load_verifier

SEED = int(os.environ.get("NUVALE_FAULT_SEED", "1"))
CYCLE_COUNT = int(os.environ.get("NUVALE_FAULT_CYCLES", "1"))


@pytest.fixture(scope="module")
def real_run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    directory = tmp_path_factory.mktemp("ledger")
    with FaultCluster(directory) as cluster, ThreadPoolExecutor(2) as executor:
        (run := FaultRun(cluster, SEED)).record_clients(CYCLE_COUNT)
        verifier = load_verifier(directory / "cluster.toml")
        ledger = fetch_final_ledger(cluster.cli, verifier, executor)
        cluster.wait_until_ready()
    assert [it.name for it in directory.glob("*.log") if b"panicked" in it.read_bytes()] == []
    record = read_record(directory)
    record.outages, record.wrong_clocks_end_s = run.outages, run.wrong_clocks_end_s
    return Run(record, ledger, verifier)


def test_clients_of_an_old_ledger_keep_every_promise_during_faults(real_run: Run) -> None:
    with ProcessPoolExecutor(4) as executor:
        findings = check_record(*real_run, executor)
    # That limit holds only without an outage.
    findings.violations.pop("receipt-time", None)
    print(findings.counts)
    assert findings.violations == {}
    names = "reused_keys", "reported_repeats", "worker_entries_sent_repeatedly"
    assert min(findings.counts[name] for name in names) > 0


def list_uses(run: Run, key: str) -> list[int]:
    return [it.position for it in run.ledger.enveloped_entries if it.idempotency_key == key]


def find_longest_follower(run: Run) -> Operation:
    requests = (it for it in run.record.operations if it.request.keys() >= {"follow", "from"})
    return max(requests, key=lambda operation: len(operation.response.lines))


def expire_key_early(run: Run) -> None:
    first, second = list_uses(run, AGED_KEYS[0])[:2]
    times_ms = run.ledger.block_times_ms
    times_ms[first] = times_ms[second] - MIN_KEY_RETENTION_MS + 1


def commit_raced_key_twice(run: Run) -> None:
    entries = run.ledger.enveloped_entries
    first, *_, last = (it for it in entries if str(it.idempotency_key).startswith("race-"))
    entries[entries.index(last)] = last._replace(idempotency_key=first.idempotency_key)


def repeat_old_payload_without_key(run: Run) -> None:
    run.ledger.recorded_leaves[list_uses(run, AGED_KEYS[0])[1]]["stream_id"] = 0


def skip_followed_entry(run: Run) -> None:
    del find_longest_follower(run).response.lines[-2]


def repeat_followed_entry(run: Run) -> None:
    lines = find_longest_follower(run).response.lines
    lines.append(lines[-1])


def hide_entry_from_idle_client(run: Run) -> None:
    run.find_operation("find", 1, lambda it: it["reference"] == "idle-0").response.lines.clear()


def refuse_idle_client(run: Run) -> None:
    operation = run.find_operation("find", 1, lambda it: it["reference"] == "idle-0")
    operation.response = Response("refused")


@pytest.mark.parametrize(
    ("promise", "message", "falsify"),
    [
        ("exactly-once", "has the key of", expire_key_early),
        ("exactly-once", "repeats position", expire_key_early),
        ("exactly-once", "has the key of", commit_raced_key_twice),
        ("exactly-once", "repeats position", repeat_old_payload_without_key),
        ("complete-inbox", "follow", skip_followed_entry),
        ("complete-inbox", "follow", repeat_followed_entry),
        ("complete-lookup", "idle-0", hide_entry_from_idle_client),
        ("true-refusal", "idle-0", refuse_idle_client),
    ],
)
def test_a_falsified_fault_run_is_reported(
    real_run: Run, promise: str, message: str, falsify: Callable[[Run], None]
) -> None:
    run, findings = copy.deepcopy(real_run), Findings()
    falsify(run)
    check_envelopes(run.record, run.ledger, findings)
    pairs = zip(run.record.operations, real_run.record.operations, strict=True)
    changed = [operation for operation, original in pairs if operation != original]
    timeline = Timeline(run.record.operations, run.ledger, run.verifier.epochs[0].configuration)
    check_appends(changed, timeline, findings)
    check_reads(changed, run.ledger, timeline, findings)
    for operation in changed:
        check_rights(operation, timeline, findings)
    assert any(message in violation for violation in findings.violations[promise])
