#!/usr/bin/env python3
"""Runs faults at the peak rate on one machine, and prints the p99 of each second."""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BENCHMARKS = Path(__file__).resolve().parent
WORKLOADS = BENCHMARKS.parent / "workloads"
PEAK_RATE = 150_000
WARMUP_S = 2
FAULT_AT_S = 3
FOLLOWERS = 'nodes = ["leader+3", "leader+4"]'
LEADERS = 'nodes = ["leader", "leader+1"]'
BEHAVIORS = [
    "abuse-rejoins",
    "censor",
    "delay-certificates",
    "equivocate",
    "flood-messages",
    "forge-entries",
    "forge-origins",
    "hide-votes",
    "misdate-blocks",
    "repackage-batches",
    "replay-batches",
    "slow-leader",
    "withhold-batches",
    "withhold-votes",
]
# A node is current once it is at most this many entries behind: a fifth of a second at the peak.
MAX_CURRENT_LAG = 30_000


def starve_process(process_id: int) -> None:
    command = ["taskset", "--all-tasks", "--cpu-list", "--pid", "0", str(process_id)]
    subprocess.run(command, capture_output=True, check=True)


def limit_disk(process_id: int) -> None:
    """See `slow_disk.c`."""
    os.kill(process_id, signal.SIGUSR2)


@dataclass(frozen=True)
class Scenario:
    """`step` is a step of a fault schedule without its time. It is undone after `outage_s`."""

    step: str = ""
    duration_s: int = 7
    outage_s: int = 0
    workload: str = "peak"
    # The seconds and the rate of each phase after the warmup. By default, the peak.
    phases: tuple[tuple[int, int], ...] = ()
    node_count: int = 7
    # Applied to the processes of the nodes at `offsets` from the leader.
    slow_process: Callable[[int], None] | None = None
    offsets: tuple[int, ...] = ()

    def get_setup_s(self) -> int:
        """The time to open the workload's 400 or 4,000 streams."""
        return 3 if self.workload == "peak" else 8

    def build_workload(self) -> str:
        text = (WORKLOADS / f"{self.workload}.toml").read_text()
        warmup = "duration_s = 2, rate_start = 10_000, rate_end = 150_000, warmup = true"
        phases = [f'{{ name = "warmup", {warmup} }}'] + [
            f'{{ name = "{index}", duration_s = {span}, rate_start = {rate}, rate_end = {rate} }}'
            for index, (span, rate) in enumerate(
                self.phases or [(self.duration_s - WARMUP_S, PEAK_RATE)]
            )
        ]
        text = re.sub(r"(?s)phases = \[.*?\n\]", f"phases = [{', '.join(phases)}]", text)
        return re.sub(r"seed = \d+", f"seed = {random.randrange(2**32)}", text)


SCENARIOS = {
    "none": Scenario(duration_s=12),
    "site-returns": Scenario(f'action = "kill", {FOLLOWERS}', duration_s=46, outage_s=30),
    "outage": Scenario('action = "kill"', duration_s=17, outage_s=5, workload="uniform"),
    "overload": Scenario(
        workload="overload", phases=((1, PEAK_RATE), (12, 8 * PEAK_RATE), (8, PEAK_RATE))
    ),
    "nine-lose-site": Scenario(
        'action = "kill", nodes = ["leader", "leader+3", "leader+6"]', node_count=9
    ),
}
for role, nodes, offsets in ("followers", FOLLOWERS, (3, 4)), ("leaders", LEADERS, (0, 1)):
    SCENARIOS |= {
        f"{role}:kill": Scenario(f'action = "kill", {nodes}'),
        f"{role}:pause": Scenario(f'action = "pause", {nodes}'),
        f"{role}:restart": Scenario(f'action = "kill", {nodes}', duration_s=8, outage_s=1),
        f"{role}:starve": Scenario(slow_process=starve_process, offsets=offsets),
        f"{role}:slow-disk": Scenario(duration_s=9, slow_process=limit_disk, offsets=offsets),
    } | {
        f"{role}:{name}": Scenario(f'action = "behavior", behavior = "{name}", {nodes}')
        for name in BEHAVIORS
    }


@contextlib.contextmanager
def run_cluster(executable: str, directory: Path, scenario: Scenario) -> Iterator[None]:
    environment = os.environ.copy()
    if scenario.slow_process is limit_disk:
        library = environment["LD_PRELOAD"] = str(directory.with_name("slow_disk.so"))
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, BENCHMARKS / "slow_disk.c"], check=True
        )
    options = [
        f"--nodes={scenario.node_count}",
        f"--base-port={random.randrange(10_000, 30_000, 500)}",
        "--test-ledger",
    ]
    command = [executable, "dev", f"--cluster-dir={directory}", *options]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment
    ) as process:
        try:
            if not any(line.strip() == b"ready" for line in process.stdout or ()):
                sys.exit("`nuvale dev` exited before it was ready")
            time.sleep(1)
            yield
        finally:
            process.terminate()


def read_status(executable: str, directory: Path) -> dict[str, Any]:
    command = [
        executable,
        "status",
        "--json",
        f"--cluster={directory}",
        f"--key={directory / 'auditor.key'}",
    ]
    output = subprocess.run(command, capture_output=True, check=True).stdout
    status: dict[str, Any] = json.loads(output)
    return status


def find_process_ids(executable: str, directory: Path, offsets: tuple[int, ...]) -> list[int]:
    status = read_status(executable, directory)
    node_ids = [(status["leader_id"] + offset) % len(status["nodes"]) for offset in offsets]
    pattern = (
        f" node --cluster-dir {re.escape(str(directory))} --node ({'|'.join(map(str, node_ids))})$"
    )
    return list(map(int, subprocess.check_output(["pgrep", "-f", pattern]).split()))


def measure_catch_up(executable: str, directory: Path, bench: subprocess.Popen[bytes]) -> str:
    """Returns the time from now until every node is current."""
    started_at = time.monotonic()
    while bench.poll() is None:
        time.sleep(0.5)
        with contextlib.suppress(subprocess.CalledProcessError):
            sizes = [
                node.get("committed_size") or 0
                for node in read_status(executable, directory)["nodes"]
            ]
            if min(sizes) > 0 and max(sizes) - min(sizes) <= MAX_CURRENT_LAG:
                return f"{time.monotonic() - started_at:.1f}"
    return "never"


def measure_scenario(arguments: argparse.Namespace, scenario: Scenario, directory: Path) -> str:
    executable, cluster = arguments.executable, directory / "cluster"
    workload, faults, report_path, history = (
        directory / name for name in ("workload.toml", "faults.toml", "report.json", "history")
    )
    workload.write_text(scenario.build_workload())
    duration = f", duration_s = {scenario.outage_s}" if scenario.outage_s else ""
    faults.write_text(
        f"steps = [{{ at_s = {FAULT_AT_S}, {scenario.step}{duration} }}]"
        if scenario.step
        else "steps = []"
    )
    with run_cluster(executable, cluster, scenario):
        start_at = int(time.time()) + 1 + scenario.get_setup_s()
        options = [
            f"--workload={workload}",
            f"--faults={faults}",
            f"--json={report_path}",
            f"--start-at={start_at}",
        ]
        options += [
            f"--rate-scale={arguments.rate_scale}",
            *([f"--history={history}"] if arguments.check else []),
        ]
        fields = []
        with subprocess.Popen(
            [executable, "bench", f"--cluster-dir={cluster}", *options], stdout=subprocess.DEVNULL
        ) as bench:
            time.sleep(start_at + FAULT_AT_S + scenario.outage_s - time.time())
            if scenario.slow_process:
                for process_id in find_process_ids(executable, cluster, scenario.offsets):
                    scenario.slow_process(process_id)
            if scenario.outage_s:
                fields.append(f"current_after_s {measure_catch_up(executable, cluster, bench)}")
        if bench.returncode:
            sys.exit(f"`nuvale bench` exited with {bench.returncode}")
        if arguments.check:
            check = subprocess.run(
                [executable, "check", f"--cluster-dir={cluster}", history],
                check=False,
                stdout=sys.stderr,
            )
            fields.append(f"check_exit_code {check.returncode}")
    report = json.loads(report_path.read_text())
    p99_ms = [round(second["p99_ms"]) for second in report["seconds"][FAULT_AT_S - 1 :]]
    fields += [
        f"failed {report['total']['failed_count']}",
        f"view_changes {report['view_change_count']}",
    ]
    if scenario.phases:
        others = report["other_members"]
        fields.append(
            f"others_failed {others['failed_count']} others_p99_ms {others['p99_ms']:.0f}"
        )
    return " ".join([*fields, "p99_ms", str(p99_ms[0]), "|", *map(str, p99_ms[1:])])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=os.path.abspath, help="the path of `nuvale`")
    parser.add_argument(
        "scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=", ".join(SCENARIOS)
    )
    parser.add_argument(
        "--check", action="store_true", help="record a history, and run `nuvale check` on it"
    )
    parser.add_argument(
        "--rate-scale", type=float, default=1.0, help="multiplies the rate of 150,000 appends/s"
    )
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        # The system's temporary directory may not be on the disk to be measured.
        with tempfile.TemporaryDirectory(prefix="faults-", dir=Path.cwd()) as directory:
            print(name, measure_scenario(arguments, SCENARIOS[name], Path(directory)), flush=True)
        os.sync()


if __name__ == "__main__":
    main()
