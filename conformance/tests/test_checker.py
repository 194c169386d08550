"""The checker passes a real run with a broken leader, and reports each falsified copy of it."""

import copy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import pytest

from conformance import ledger as ledger_module
from conformance.checker import check_record, fetch_final_ledger
from conformance.encoding import Json
from conformance.history import COUNT, HEADER, VOTE, Outcome, Table
from conformance.ledger import Ledger
from conformance.record import Findings, Record, read_record
from conformance.sampler import Sampler
from conformance.verifier import Verifier, load_verifier

from support import break_leader, run_cluster, run_nuvale, wait_for_evidence

WORKLOAD = """
name = "conformance"
member_count = 4
member_skew = { distribution = "uniform" }
entry_sizes = [{ min_bytes = 8, max_bytes = 500, weight = 1 }]
phases = [{ name = "steady", duration_s = 2, rate_start = 200, rate_end = 200 }]
reads = { read_after_append_fraction = 0.2, random_read_rate = 10, tail_subscriber_count = 1 }
"""
ENVELOPE_WORKLOAD = WORKLOAD.replace(
    "reads = {",
    """envelopes = { recipient = true, idempotency_key = true, reference = true }
retries = { duplicate_fraction = 0.1 }
reads = { inbox_follower_count = 4, lookup_fraction = 0.1,""",
)


class Run(NamedTuple):
    record: Record
    ledger: Ledger
    verifier: Verifier

    def check_promises(self) -> Findings:
        with ThreadPoolExecutor() as executor:
            return check_record(self.record, self.ledger, self.verifier, executor)

    def get_committed_append(self) -> Table:
        appends = self.record.histories[0].appends
        index = int(np.argmax(appends["outcome"] == Outcome.COMMITTED))
        return appends[index : index + 1]

    def get_sample(self, command: str) -> Json:
        operations = reversed(self.record.samples[0])
        return next(item for item in operations if item["arguments"][0] == command)

    def get_stream_positions(self) -> Table:
        return self.ledger.group_positions_by_stream()[0, 1]


@pytest.fixture(scope="module")
def real_run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    directory = tmp_path_factory.mktemp("ledger")
    with run_cluster(directory) as (cli, _), pytest.MonkeyPatch.context() as patch:
        leader_id = break_leader(cli)
        for index, workload in enumerate([WORKLOAD, ENVELOPE_WORKLOAD]):
            (workload_file := directory / "workload.toml").write_text(workload)
            files = "--workload", workload_file, "--history", directory / f"{index}.history"
            run_nuvale("bench", "--cluster-dir", directory, "--timeout", "60s", *files)
        sampler = Sampler(cli, 0, list(range(7)), timeout="60s")
        sampler.record_operations(1, directory / "0.samples")
        for node_id in range(7):
            wait_for_evidence(cli, node_id)
        # Small chunks make this small ledger exercise their concatenation.
        patch.setattr(ledger_module, "CHUNK_HEIGHT", 7)
        patch.setattr(ledger_module, "CHUNK_SIZE", 1 << 7)
        verifier = load_verifier(directory / "cluster.toml")
        with ThreadPoolExecutor(2) as executor:
            ledger = fetch_final_ledger(cli, verifier, executor)
    record = read_record(directory)
    record.equivocating_node_ids = {leader_id}
    return Run(record, ledger, verifier)


def test_real_run_keeps_every_promise(real_run: Run) -> None:
    findings = real_run.check_promises()
    assert findings.violations == {}
    assert findings.counts["committed_entries"] > 200
    assert min(findings.counts[name] for name in ("reads", "inbox_pages", "lookups")) > 0
    assert findings.counts["sampled_receipts"] > 0


def move_acknowledged_entry(run: Run) -> None:
    run.get_committed_append()["first_position"] += 1


def truncate_ledger(run: Run) -> None:
    run.ledger.leaves = run.ledger.leaves[:-1]
    del run.ledger.sampled_payloads[len(run.ledger.leaves)]


def drop_certificates(run: Run) -> None:
    for history in run.record.histories:
        history.certificates.clear()


def alter_sampled_receipt(run: Run) -> None:
    run.get_sample("append")["output"][0]["sequence"] += 1


def alter_read(run: Run) -> None:
    reads = run.record.histories[0].reads
    reads.append(max(reads, key=lambda read: read.leaf_count)._replace(fingerprint=bytes(16)))


def alter_sampled_read(run: Run) -> None:
    run.get_sample("read")["output"][0]["leaf_hash"] = "00" * 32


def alter_tree(run: Run) -> None:
    run.ledger.levels[7] = bytes(len(run.ledger.levels[7]))


def fork_one_node(run: Run) -> None:
    run.ledger.copies[3].differing_chunk_starts.append(0)


def add_stale_read(run: Run) -> None:
    append, reads = run.get_committed_append()[0], run.record.histories[0].reads
    stale = reads[0]._replace(
        connection_index=int(append["connection_index"]),
        invoked_ns=int(append["completed_ns"]) + 1,
        checkpoint_size=int(append["first_position"]),
    )
    reads.append(stale)


def empty_sampled_read(run: Run) -> None:
    del run.get_sample("read")["output"][:-1]


def add_minority_certificate(run: Run) -> None:
    certificates = run.record.histories[0].certificates
    certificates.add(min(certificates)[: HEADER.size + COUNT.size + 4 * VOTE.size])


def commit_during_outage(run: Run) -> None:
    run.record.histories[0].start_time_s = 0
    run.record.outages.append((0, 1000))


def lose_evidence(run: Run) -> None:
    run.ledger.copies[3].evidence.clear()


def alter_evidence(run: Run) -> None:
    evidence = run.ledger.copies[3].evidence
    evidence.append(evidence[0] | {"second": evidence[0]["first"]})


def name_honest_node(run: Run) -> None:
    run.record.equivocating_node_ids.clear()


def duplicate_entry(run: Run) -> None:
    first, second = run.get_stream_positions()[:2]
    run.ledger.leaves["counter"][second] = run.ledger.leaves["counter"][first]


def reject_committed_entry(run: Run) -> None:
    run.get_committed_append()["outcome"] = Outcome.REJECTED


def swap_entries(run: Run) -> None:
    positions = run.get_stream_positions()[:2]
    run.ledger.leaves["counter"][positions] = run.ledger.leaves["counter"][positions[::-1]]


def skip_sequence_number(run: Run) -> None:
    run.ledger.leaves["sequence"][run.get_stream_positions()[-1]] += 1


def forge_entry(run: Run) -> None:
    run.ledger.leaves["is_generated"][run.get_stream_positions()[0]] = False


def forge_sampled_entry(run: Run) -> None:
    run.ledger.sampled_payloads[0] = b"forged"


def repeat_key(run: Run) -> None:
    run.ledger.enveloped_entries.append(run.ledger.enveloped_entries[-1]._replace(recipients=[]))


def omit_received_entry(run: Run) -> None:
    pages = run.record.histories[1].inbox_pages
    pages[0] = pages[0]._replace(fingerprint=bytes(16))


def omit_found_entry(run: Run) -> None:
    lookups = run.record.histories[1].lookups
    lookups[0] = lookups[0]._replace(found_positions=())


FALSIFICATIONS = {
    "P1": [move_acknowledged_entry, truncate_ledger, drop_certificates, alter_sampled_receipt],
    "P2": [alter_read, alter_sampled_read, alter_tree, fork_one_node],
    "P3": [add_stale_read, empty_sampled_read],
    "P4": [add_minority_certificate, commit_during_outage],
    "P5": [lose_evidence, alter_evidence, name_honest_node],
    "exactly-once": [duplicate_entry, reject_committed_entry, repeat_key],
    "complete-inbox": [omit_received_entry],
    "complete-lookup": [omit_found_entry],
    "stream-order": [swap_entries, skip_sequence_number],
    "no-forged-entry": [forge_entry, forge_sampled_entry],
}


@pytest.mark.parametrize(
    ("promise", "falsify"),
    [(promise, item) for promise, items in FALSIFICATIONS.items() for item in items],
)
def test_falsified_run_is_reported(
    real_run: Run, promise: str, falsify: Callable[[Run], None]
) -> None:
    run = copy.deepcopy(real_run)
    falsify(run)
    assert promise in run.check_promises().violations
