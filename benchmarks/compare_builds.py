#!/usr/bin/env python3
"""Times builds or settings alternately, on any hosts. See docs/reference/benchmarking.md."""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from typing import Any

STAGE_PATTERN = re.compile(r'nuvale_stage_duration_seconds_(sum|count)\{stage="(\w+)"\} (\S+)')


@dataclass
class Variant:
    name: str
    executable: str
    init_options: list[str] = field(default_factory=list)
    bench_options: list[str] = field(default_factory=list)
    node_settings: str = ""
    stopped_nodes: list[int] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    is_traced: bool = False


@dataclass
class Workload:
    path: str
    rate_scale: float = 1

    def get_name(self) -> str:
        return f"{Path(self.path).stem}-x{self.rate_scale:g}"

    def read_phases(self) -> list[dict[str, Any]]:
        return list(tomllib.loads(Path(self.path).read_text("utf-8-sig"))["phases"])

    def read_duration_s(self) -> float:
        return float(sum(phase["duration_s"] for phase in self.read_phases()))


@dataclass
class Run:
    workload: Workload
    variant: Variant
    round_index: int
    # Seconds from the start of the series.
    start_s: float
    end_s: float

    def get_name(self) -> str:
        return f"{self.workload.get_name()}.{self.variant.name}.{self.round_index}"


@dataclass
class Plan:
    node_hosts: list[str]
    generator_hosts: list[str]
    workloads: list[Workload]
    variants: list[Variant]
    round_count: int = 3
    node_count: int = 0
    start_s: float = 6
    stop_s: float = 3

    def list_node_ids(self) -> range:
        return range(self.node_count or len(self.node_hosts))

    def iter_runs(self) -> Iterator[Run]:
        """Reverses every other round, so that a drift in speed favors no variant."""
        end_s = 0.0
        for index in range(self.round_count):
            for workload in self.workloads:
                for variant in self.variants[:: -1 if index % 2 else 1]:
                    start_s = end_s
                    end_s += self.start_s + workload.read_duration_s() + self.stop_s
                    yield Run(workload, variant, index, start_s, end_s)


def read_plan(path: str) -> Plan:
    values = tomllib.loads(Path(path).read_text("utf-8-sig"))
    values["workloads"] = [Workload(**item) for item in values["workloads"]]
    values["variants"] = [Variant(**item) for item in values["variants"]]
    return Plan(**values)


def prepare_ledgers(plan: Plan, options: argparse.Namespace) -> None:
    for variant in plan.variants:
        directory = options.ledger_dir / variant.name
        command = [variant.executable, "init", f"--cluster-dir={directory}", *variant.init_options]
        command += [f"--nodes={len(plan.list_node_ids())}", f"--hosts={','.join(plan.node_hosts)}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        for node_id in plan.list_node_ids():
            (directory / f"nodes/{node_id}/node.toml").write_text(variant.node_settings)
    print(f"the series takes {max(run.end_s for run in plan.iter_runs()):.0f} s")


def fetch_stage_metrics(directory: str, node_id: int) -> str:
    """Returns the lines of a local node's stage histograms, or nothing if it does not answer."""
    node = tomllib.loads(Path(directory, "cluster.toml").read_text())["nodes"][node_id]
    url = f"http://127.0.0.1:{int(node['peer_address'].rpartition(':')[2]) + 2}/metrics"
    with suppress(OSError), urllib.request.urlopen(url, timeout=0.2) as response:
        return "\n".join(it[0] for it in STAGE_PATTERN.finditer(response.read().decode()))
    return ""


def execute_run(plan: Plan, run: Run, options: argparse.Namespace) -> None:
    """Runs this host's nodes and generators on a copy of the variant's empty ledger."""
    with ExitStack() as resources:
        directory = resources.enter_context(tempfile.TemporaryDirectory(dir=options.state_dir))
        shutil.copytree(options.ledger_dir / run.variant.name, directory, dirs_exist_ok=True)
        log = resources.enter_context((options.output_dir / f"{run.get_name()}.log").open("a"))

        def start_command(name: str, *arguments: str) -> subprocess.Popen[bytes]:
            environment = os.environ | run.variant.environment
            if run.variant.is_traced:
                trace_path = options.output_dir / f"{run.get_name()}.{name}.trace"
                environment["NUVALE_TRACE_FILE"] = str(trace_path)
            command = [run.variant.executable, *arguments, f"--cluster-dir={directory}"]
            process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
            resources.enter_context(process)
            resources.callback(process.kill)
            return process

        def compute_delay_s(offset_s: float) -> float:
            return max(0.0, float(options.start_at) + offset_s - time.time())

        time.sleep(compute_delay_s(run.start_s))
        node_ids = [
            node_id
            for node_id in plan.list_node_ids()
            if plan.node_hosts[node_id % len(plan.node_hosts)] == options.host
            and node_id not in run.variant.stopped_nodes
        ]
        for node_id in node_ids:
            start_command(f"node-{node_id}", "node", f"--node={node_id}")
        time.sleep(compute_delay_s(run.start_s + plan.start_s / 3))
        generators = [
            start_command(
                f"generator-{index}",
                "bench",
                f"--workload={run.workload.path}",
                f"--rate-scale={run.workload.rate_scale}",
                f"--instance={index}",
                f"--instance-count={len(plan.generator_hosts)}",
                f"--start-at={options.start_at + run.start_s + plan.start_s}",
                f"--json={options.output_dir / run.get_name()}.{index}.json",
                *run.variant.bench_options,
            )
            for index, host in enumerate(plan.generator_hosts)
            if host == options.host
        ]
        durations_s = [0, *(phase["duration_s"] for phase in run.workload.read_phases())]
        for index, offset_s in enumerate(accumulate(durations_s)):
            time.sleep(compute_delay_s(run.start_s + plan.start_s + offset_s))
            for node_id in node_ids:
                path = options.output_dir / f"{run.get_name()}.{node_id}.{index}.stages"
                path.write_text(fetch_stage_metrics(directory, node_id))
        # Another host's generator may still need this host's nodes.
        time.sleep(compute_delay_s(run.end_s - plan.stop_s / 3))
        for generator in generators:
            if generator.poll() != 0:
                print(f"{run.get_name()}: a generator failed or is late", file=sys.stderr)


def execute_series(plan: Plan, options: argparse.Namespace) -> None:
    if options.host not in plan.node_hosts + plan.generator_hosts:
        sys.exit(f"--host {options.host} is in neither node_hosts nor generator_hosts")
    if options.start_at < time.time():
        sys.exit(f"--start-at {options.start_at} is in the past")
    options.output_dir.mkdir(parents=True, exist_ok=True)
    for run in plan.iter_runs():
        execute_run(plan, run, options)


def merge_reports(plan: Plan, run: Run, directories: list[Path]) -> list[dict[str, Any]]:
    """Returns the run's phases, or none if a generator wrote no report."""
    paths = [path for it in directories for path in it.glob(f"{run.get_name()}.*.json")]
    if sum(path.stat().st_size > 0 for path in paths) != len(plan.generator_hosts):
        return []
    with tempfile.NamedTemporaryFile() as merged:
        command = [run.variant.executable, "bench-merge", f"--json={merged.name}", *map(str, paths)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return list(json.loads(Path(merged.name).read_text())["phases"])


def compute_stage_means_ms(run: Run, phase_index: int, directories: list[Path]) -> dict[str, float]:
    """The mean duration of each stage in one phase, over the nodes that answered at both ends."""
    totals: dict[str, dict[str, float]] = {"sum": defaultdict(float), "count": defaultdict(float)}
    pattern = f"{run.get_name()}.*.{phase_index}.stages"
    for start_path in (path for it in directories for path in it.glob(pattern)):
        end_path = start_path.with_suffix("").with_suffix(f".{phase_index + 1}.stages")
        texts = [path.read_text() if path.exists() else "" for path in (start_path, end_path)]
        for sign, text in zip((-1, 1), texts if all(texts) else ("", ""), strict=True):
            for kind, stage, value in STAGE_PATTERN.findall(text):
                totals[kind][stage] += sign * float(value)
    counts = totals["count"].items()
    return {stage: 1000 * totals["sum"][stage] / count for stage, count in counts if count}


def format_values(values: list[float], digit_count: int) -> str:
    """The median, and the range in parentheses."""
    with suppress(statistics.StatisticsError):
        figures = statistics.median(values), min(values), max(values)
        return "{} ({} to {})".format(*(f"{it:.{digit_count}f}" for it in figures))
    return "none"


def format_stages(runs: list[dict[str, float]]) -> str:
    """Each stage's median over the runs."""
    stages = sorted({stage for run in runs for stage in run})
    medians = (statistics.median(run[stage] for run in runs if stage in run) for stage in stages)
    return ", ".join(f"{stage} {median:.1f}" for stage, median in zip(stages, medians, strict=True))


def print_report(plan: Plan, options: argparse.Namespace) -> None:
    totals: dict[tuple[str, str], dict[int, dict[str, Any]]] = defaultdict(dict)
    for run in plan.iter_runs():
        merged = merge_reports(plan, run, options.output_dirs)
        for index, phase in enumerate(run.workload.read_phases()):
            if not phase.get("warmup"):
                rounds = totals[f"{run.workload.get_name()} {phase['name']}", run.variant.name]
                if merged:
                    stages = compute_stage_means_ms(run, index, options.output_dirs)
                    rounds[run.round_index] = merged[index] | {"stages": stages}
    print("| Phase | Variant | Runs | p50 (ms) | p99 (ms) | p50 ratio | Failed | Stages (ms) |")
    print("|---" * 8 + "|")
    for (workload_name, variant_name), rounds in sorted(totals.items(), key=lambda it: it[0][0]):
        baseline = totals[workload_name, plan.variants[0].name]
        ratios = [rounds[it]["p50_ms"] / baseline[it]["p50_ms"] for it in rounds if it in baseline]
        cells = [
            *(workload_name, variant_name, f"{len(rounds)} of {plan.round_count}"),
            *(
                format_values([it[key] for it in rounds.values()], 1)
                for key in ("p50_ms", "p99_ms")
            ),
            format_values(ratios, 2),
            str(sum(it["failed_count"] for it in rounds.values())),
            format_stages([it["stages"] for it in rounds.values()]),
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare, run, report = map(commands.add_parser, ("prepare", "run", "report"))
    for command, function in (
        (prepare, prepare_ledgers),
        (run, execute_series),
        (report, print_report),
    ):
        command.add_argument("plan")
        command.set_defaults(function=function)
    for command in prepare, run:
        command.add_argument("ledger_dir", type=Path, help="the empty ledger of each variant")
    run.add_argument("--host", required=True, help="this host's name in the plan")
    run.add_argument("--start-at", type=int, required=True, help="a Unix time, equal on all hosts")
    run.add_argument("--state-dir", type=Path, required=True, help="on the disk to be measured")
    run.add_argument("--output-dir", type=Path, required=True)
    report.add_argument("output_dirs", type=Path, nargs="+")
    options = parser.parse_args()
    options.function(read_plan(options.plan), options)


if __name__ == "__main__":
    main()
