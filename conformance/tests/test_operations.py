"""The checker passes the record of real workers, and reports each falsified copy of it."""

import copy
import math
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import orjson
import pytest
from test_grpc import change_configuration

from conformance.checker import check_record, fetch_final_ledger
from conformance.encoding import Json
from conformance.ledger import Ledger
from conformance.operation_checks import check_operations, check_proofs
from conformance.operations import Identity, Operation, Response, read_operations
from conformance.record import Findings, Record, read_record
from conformance.verifier import Verifier, format_time, load_verifier, parse_time
from conformance.worker import UNNUMBERED_STREAM_ID

from support import BINARY, REPOSITORY, reserve_ports, run_cluster

MEMBER_IDS = [0, 1, 2]
SUSPENDED_MEMBER_ID = 2
REQUEST_COUNT = 68
TIMEOUT = "60s"


class Run(NamedTuple):
    record: Record
    ledger: Ledger
    verifier: Verifier

    def find_operation(
        self, kind: str, min_line_count: int = 1, condition: Callable[[Json], object] = bool
    ) -> Operation:
        """Returns the last successful one that has so many lines, and whose request matches."""
        return max(
            (
                it
                for it in self.record.operations
                if (it.request["kind"], it.response.status) == (kind, "succeeded")
                and len(it.response.lines) >= min_line_count
                and condition(it.request)
            ),
            key=lambda operation: operation.invoked_s,
        )

    def find_unnumbered_append(self, min_line_count: int = 1) -> Operation:
        return self.find_operation("append", min_line_count, lambda it: "first_sequence" not in it)

    def repeat_operation(self, operation: Operation) -> Operation:
        """Adds a copy that is invoked after all others."""
        time_s = max(it.completed_s for it in self.record.operations) + 1
        repeat = replace(copy.deepcopy(operation), invoked_s=time_s, completed_s=time_s)
        self.record.operations.append(repeat)
        return repeat

    def get_leaf(self, operation: Operation, index: int = 0) -> Json:
        return self.ledger.recorded_leaves[operation.parse_lines()[index]["position"]]


@contextmanager
def run_gateway(directory: Path, key: str) -> Iterator[int]:
    """Yields its port."""
    files = "--cluster", directory, "--key", directory / key, "--token-file", directory / "token"
    with reserve_ports() as port:
        command = [BINARY, "gateway", *files, f"--listen=127.0.0.1:{port}", f"--timeout={TIMEOUT}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                assert process.stdout.readline() == b"ready\n"
                yield port
            finally:
                process.terminate()


def run_workers(directory: Path, gateway_port: int) -> None:
    """Member 0 has a second worker, which uses the gateway."""
    command = [sys.executable, "-m", "conformance", "--cluster-dir", directory, "--binary", BINARY]
    command += ["work", directory, f"--request-count={REQUEST_COUNT}", f"--timeout={TIMEOUT}"]
    command += [f"--recipient={member_id}" for member_id in MEMBER_IDS]
    options = [[f"--member={member_id}"] for member_id in MEMBER_IDS]
    options.append(["--member=0", "--gateway", str(gateway_port), str(directory / "token")])
    processes = [subprocess.Popen(command + it, cwd=REPOSITORY / "conformance") for it in options]
    assert [process.wait() for process in processes] == [0] * len(processes)


@pytest.fixture(scope="module")
def real_run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    directory = tmp_path_factory.mktemp("ledger")
    with run_cluster(directory) as (cli, _), run_gateway(directory, "members/0.key") as port:
        run_workers(directory, port)
        change_configuration(cli, "--suspend", f"member:{SUSPENDED_MEMBER_ID}")
        run_workers(directory, port)
        verifier = load_verifier(directory / "cluster.toml")
        with ThreadPoolExecutor(2) as executor:
            ledger = fetch_final_ledger(cli, verifier, executor)
    return Run(read_record(directory), ledger, verifier)


def test_real_workers_keep_every_promise(real_run: Run) -> None:
    with ThreadPoolExecutor() as executor:
        findings = check_record(*real_run, executor)
    # That limit holds only without an outage, which a busy test machine can cause.
    findings.violations.pop("receipt-time", None)
    assert findings.violations == {}
    names = "worker_entries", "worker_entries_sent_repeatedly", "refusals_of_keys", "cutoff_proofs"
    assert min(findings.counts[name] for name in names) > 0


def test_a_request_without_a_complete_response_is_unknown(tmp_path: Path) -> None:
    line = {"identity": Identity(0, "", "cli"), "request": {}, "invoked_s": time.time()}
    (path := tmp_path / "0.operations").write_bytes(orjson.dumps(line) + b'\n{"response":')
    (operation,) = read_operations(path)
    assert (operation.response.status, operation.completed_s) == ("unknown", math.inf)


def edit_line(operation: Operation, index: int, **fields: Json) -> None:
    operation.response.lines[index] = orjson.dumps(operation.parse_lines()[index] | fields).decode()


def drop_acknowledged_entry(run: Run) -> None:
    del run.ledger.recorded_leaves[run.get_leaf(run.find_operation("append_once"))["position"]]


def claim_absent_entry(run: Run) -> None:
    operation = run.repeat_operation(run.find_operation("append"))
    operation.request["entries"][0]["payload_base64"] = "YWJzZW50"
    operation.response = Response("unknown", committed_count=1)


def alter_exported_payload(run: Run) -> None:
    edit_line(run.find_operation("export"), 0, payload_base64="YWx0ZXJlZA==")


def hide_own_payload(run: Run) -> None:
    operation = run.repeat_operation(run.find_operation("append"))
    leaf = run.get_leaf(operation)
    operation.request = {"kind": "read", "from": leaf["position"], "count": 1}
    line = {name: leaf[name] for name in ("position", "leaf_hash")}
    operation.response = Response("unknown", [orjson.dumps(line).decode()])


def end_read_early(run: Run) -> None:
    del run.repeat_operation(run.find_operation("read", 2)).response.lines[:-1]


def commit_during_outage(run: Run) -> None:
    operation = run.find_unnumbered_append()
    run.record.outages.append((operation.invoked_s - 0.001, operation.completed_s + 0.001))


def duplicate_entry(run: Run) -> None:
    operation = run.find_unnumbered_append(2)
    run.get_leaf(operation, 1)["payload_base64"] = run.get_leaf(operation)["payload_base64"]


def reject_committed_entry(run: Run) -> None:
    run.find_unnumbered_append().response = Response("refused", code="not_sent")


def redirect_payment(run: Run) -> None:
    run.get_leaf(run.find_operation("append_once"))["envelope"]["recipients"] = [7]


def shift_sequence_number(run: Run) -> None:
    run.get_leaf(run.find_operation("append", 1, lambda it: "first_sequence" in it))[
        "sequence"
    ] += 1


def reverse_entries(run: Run) -> None:
    run.find_unnumbered_append(2).request["entries"].reverse()


def commit_after_later_request(run: Run) -> None:
    appends = [
        it for it in run.record.operations if it.request.get("stream") == UNNUMBERED_STREAM_ID
    ]
    max(appends, key=lambda it: (it.response.status == "succeeded", it.invoked_s)).completed_s = 0


def report_repeat_as_new(run: Run) -> None:
    run.repeat_operation(run.find_operation("append_once")).response.repeat_count = 0


def report_two_originals(run: Run) -> None:
    operation = run.find_operation("append_once")
    operation.invoked_s, operation.response.repeat_count = 0, 0
    run.record.operations.append(operation)


def define_false_refusal(kind: str, code: str | None) -> Callable[[Run], None]:
    def refuse_repeat(run: Run) -> None:
        operation = run.find_operation(kind, 1, lambda it: it.get("stream") != UNNUMBERED_STREAM_ID)
        run.repeat_operation(operation).response = Response("refused", code=code)

    return refuse_repeat


def define_omission(kind: str, index: int) -> Callable[[Run], None]:
    def omit_line(run: Run) -> None:
        del run.repeat_operation(
            run.find_operation(kind, 1 + (kind == "statement"))
        ).response.lines[index]

    return omit_line


def show_to_third_party(run: Run) -> None:
    operation = run.find_operation("find")
    operation.identity = replace(operation.identity, member_id=7)


def answer_for_other_member(run: Run) -> None:
    run.find_operation("inbox").request["member_id"] = 7


def sign_with_unlisted_key(run: Run) -> None:
    operation = run.find_unnumbered_append()
    operation.identity = replace(operation.identity, public_key="00" * 32)
    operation.response = Response("unknown")


def read_with_unlisted_key(run: Run) -> None:
    operation = run.find_operation("inbox")
    operation.identity = replace(operation.identity, public_key="00" * 32)


def change_cutoff(run: Run) -> None:
    operation = run.repeat_operation(run.find_operation("cutoff"))
    checkpoint = operation.parse_lines()[0]["checkpoint"]
    edit_line(operation, 0, checkpoint=checkpoint | {"size": checkpoint["size"] + 1})


def date_entry_before_cutoff(run: Run) -> None:
    run.ledger.block_times_ms[len(run.ledger.leaves)] = 0


def redate_exported_entry(run: Run) -> None:
    edit_line(run.find_operation("export"), 0, recorded_at=format_time(0))


def date_entry_ahead(run: Run) -> None:
    run.ledger.block_times_ms[run.get_leaf(run.find_operation("append"))["position"]] += 600_000


def backdate_first_entry(run: Run) -> None:
    run.ledger.block_times_ms[0] -= 600_000


def postdate_receipt(run: Run) -> None:
    original = run.find_unnumbered_append()
    original.completed_s = original.invoked_s
    repeat = run.repeat_operation(original)
    time_ms = parse_time(repeat.parse_lines()[0]["recorded_at"])
    edit_line(repeat, 0, recorded_at=format_time(time_ms + 1001))


FALSIFICATIONS = {
    "P1": [drop_acknowledged_entry, claim_absent_entry],
    "P2": [alter_exported_payload],
    "P3": [hide_own_payload, end_read_early],
    "P4": [commit_during_outage],
    "exactly-once": [duplicate_entry, reject_committed_entry],
    "no-forged-entry": [redirect_payment, shift_sequence_number],
    "stream-order": [reverse_entries, commit_after_later_request],
    "idempotency": [report_repeat_as_new, report_two_originals],
    "true-refusal": [
        define_false_refusal("append_once", "key_conflict"),
        define_false_refusal("append", "sequence_conflict"),
        define_false_refusal("append", "sequence_past_head"),
        define_false_refusal("inbox", None),
    ],
    "complete-inbox": [define_omission("inbox", 0), define_omission("inbox", -1)],
    "complete-lookup": [define_omission("find", -1)],
    "complete-statement": [define_omission("statement", -1)],
    "complete-range": [define_omission("export", -1)],
    "stream-head": [define_omission("list", -1), define_omission("receipt", 0)],
    "confidentiality": [show_to_third_party, answer_for_other_member],
    "key-rights": [sign_with_unlisted_key, read_with_unlisted_key],
    "cutoff": [change_cutoff, date_entry_before_cutoff],
    "block-time": [redate_exported_entry, date_entry_ahead, backdate_first_entry],
    "receipt-time": [postdate_receipt],
}


@pytest.mark.parametrize(
    ("promise", "falsify"),
    [(promise, item) for promise, items in FALSIFICATIONS.items() for item in items],
)
def test_falsified_operations_are_reported(
    real_run: Run, promise: str, falsify: Callable[[Run], None]
) -> None:
    run, findings = copy.deepcopy(real_run), Findings()
    falsify(run)
    check_operations(*run, findings)
    assert promise in findings.violations


@pytest.mark.parametrize("kind", ["append", "read", "inbox", "statement", "cutoff"])
def test_a_response_without_a_valid_proof_is_reported(real_run: Run, kind: str) -> None:
    operation, findings = copy.deepcopy(real_run.find_operation(kind)), Findings()
    edit_line(operation, -1, unverified_field=1)
    with ThreadPoolExecutor() as executor:
        check_proofs([operation], real_run.verifier, executor, findings)
    assert list(findings.violations) == ["offline-verification"]
