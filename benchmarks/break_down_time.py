#!/usr/bin/env python3
"""Prints where the time goes in traced runs. See docs/reference/benchmarking.md."""

import argparse
import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean, median

from compare_builds import Plan, Run, read_plan
from sample_machine import CPU_FIELDS
from traces import RunTraces, Step, Trace


class Machine:
    """The output of sample_machine.py."""

    def __init__(self, path: Path) -> None:
        samples = [json.loads(line) for line in path.read_text().splitlines()[:-1]]
        self.pauses = [(it["time_s"], it["pause_s"]) for it in samples if "pause_s" in it]
        self.steals = [(it["time_s"], it["steal_s"]) for it in samples if "steal_s" in it]
        self.counters = [(it["time_s"], it["counters"]) for it in samples if "counters" in it]

    def compute_rates(self, start_s: float, end_s: float) -> dict[str, float]:
        """Each counter's increase per second."""
        (first_s, first), *_, (last_s, last) = (
            it for it in self.counters if start_s <= it[0] <= end_s
        )
        return {key: (last[key] - first.get(key, 0)) / (last_s - first_s) for key in last}

    def compute_stolen_cores(self, start_s: float, end_s: float) -> float:
        first_s, first = self.steals[bisect_left(self.steals, (start_s,)) - 1]
        last_s, last = self.steals[bisect_left(self.steals, (end_s,))]
        return float((last - first) / (last_s - first_s))

    def compute_paused_s(self, start_s: float, end_s: float) -> float:
        pauses = self.pauses[
            bisect_left(self.pauses, (start_s,)) : bisect_left(self.pauses, (end_s + 1,))
        ]
        return float(
            sum(max(0, min(end_s, it) - max(start_s, it - pause_s)) for it, pause_s in pauses)
        )


@dataclass
class SlowEntry:
    """The longest step of an entry among the slowest 1%, and the state of its slower machine."""

    step: Step
    stolen_cores: float
    paused_fraction: float


@dataclass
class Breakdown:
    """One phase of one variant, in all rounds."""

    runs: list[list[list[Step]]] = field(default_factory=list)
    phases: dict[str, list[dict[str, float]]] = field(default_factory=lambda: defaultdict(list))
    rates: dict[str, list[dict[str, float]]] = field(default_factory=lambda: defaultdict(list))
    slow_entries: list[SlowEntry] = field(default_factory=list)
    least_hops_ms: list[float] = field(default_factory=list)
    leader_counts: Counter[str] = field(default_factory=Counter)

    def add_run(
        self, traces: RunTraces, machines: dict[str, Machine], start_s: float, end_s: float
    ) -> None:
        entries = sorted(traces.iter_entries(start_s * 1000, end_s * 1000), key=get_latency_ms)
        self.runs.append(entries)
        for name, times_ms in traces.iter_phases(start_s * 1000, end_s * 1000):
            self.phases[name].append(times_ms)
        for host, machine in machines.items():
            paused_fraction = machine.compute_paused_s(start_s, end_s) / (end_s - start_s)
            self.rates[host].append(
                machine.compute_rates(start_s, end_s) | {"paused": paused_fraction}
            )
        host_traces = {it.host: it for it in [*traces.nodes.values(), *traces.generators]}
        for steps in select_range(entries, 0.99, 1):
            step = max(steps, key=Step.get_duration_ms)
            states = []
            for host in step.hosts:
                offset_ms = host_traces[host].get_offset_ms(step.start_ms)
                interval_s = [(it + offset_ms) / 1000 for it in (step.start_ms, step.end_ms)]
                paused_ms = 1000 * machines[host].compute_paused_s(*interval_s)
                states.append(
                    (
                        machines[host].compute_stolen_cores(*interval_s),
                        paused_ms / step.get_duration_ms(),
                    )
                )
            self.slow_entries.append(SlowEntry(step, *map(max, zip(*states, strict=True))))
        self.least_hops_ms += traces.least_hops_ms.values()
        self.leader_counts.update(traces.nodes[it].host for it in traces.leader_ids.values())


def get_latency_ms(steps: list[Step]) -> float:
    return steps[-1].end_ms - steps[0].start_ms


def select_range(entries: list[list[Step]], low: float, high: float) -> list[list[Step]]:
    return entries[int(low * len(entries)) : math.ceil(high * len(entries))]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        print(f"| {' | '.join(it if isinstance(it, str) else f'{it:.1f}' for it in row)} |")
    print()


def print_steps(breakdown: Breakdown) -> None:
    ranges = (0, 0.01), (0.25, 0.75), (0.99, 1)
    groups = [
        [it for run in breakdown.runs for it in select_range(run, *bounds)] for bounds in ranges
    ]
    means_ms: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(groups))
    for index, group in enumerate(groups):
        for step in (step for steps in group for step in steps):
            means_ms[step.name][index] += step.get_duration_ms() / len(group)
    means_ms["Total"] = [fmean(map(get_latency_ms, group)) for group in groups]
    rows = ([name, *values] for name, values in means_ms.items())
    print_table(["Step, mean in ms", "Fastest 1%", "Middle half", "Slowest 1%"], rows)


def print_phases(breakdown: Breakdown) -> None:
    def iter_cells(samples: list[dict[str, float]]) -> Iterator[str]:
        # With seven machines, 90% is the sixth.
        for fraction in 0.5, 0.9 - 0.5 / len(samples[0]), 1:
            times_ms = [get_percentile(it.values(), fraction) for it in samples]
            yield f"{median(times_ms):.1f} / {get_percentile(times_ms, 0.99):.0f}"
        last_counts = Counter(max(it, key=it.__getitem__) for it in samples)
        yield ", ".join(
            f"{host} {count / len(samples):.0%}" for host, count in last_counts.most_common(2)
        )

    rows = ([name, *iter_cells(samples)] for name, samples in breakdown.phases.items())
    print_table(["Phase, median / p99 in ms", "Half", "90%", "Last", "Most often last"], rows)


def compute_mean_rates(samples: list[dict[str, float]]) -> dict[str, float]:
    return {key: fmean(it.get(key, 0) for it in samples) for key in samples[0]}


def sum_rates(rates: dict[str, float], prefix: str) -> float:
    return sum(rate for key, rate in rates.items() if key.startswith(prefix))


def print_machines(breakdown: Breakdown) -> None:
    def iter_cells(rates: dict[str, float]) -> Iterator[str | float]:
        user, system = sum_rates(rates, "user "), sum_rates(rates, "system ")
        idle, total = rates["idle"] + rates["iowait"], sum(rates[it] for it in CPU_FIELDS)
        cores = user, system, total - idle - rates["steal"] - user - system, rates["steal"], idle
        yield from (f"{it / total:.0%}" for it in cores)
        yield sum_rates(rates, "queued ")
        yield from (f"{rates[it]:.0%}" for it in ("paused", "disk_busy_s"))
        yield rates["disk_bytes"] / 1e6
        yield (
            max(
                rate
                for key, rate in rates.items()
                if key.startswith("sent_bytes") and key != "sent_bytes lo"
            )
            / 1e6
        )
        yield from (rates[it] / 1000 for it in ("InSegs", "OutSegs"))

    header = [
        "Machine",
        "Ledger computes",
        "Its system calls",
        "Interrupts, other processes",
        "Stolen",
        "Idle",
    ]
    header += [
        "Threads awaiting a core",
        "Paused",
        "Disk busy",
        "Disk MB/s",
        "Sent MB/s",
        "Segments in per ms",
        "Out",
    ]
    print_table(
        header,
        ([host, *iter_cells(compute_mean_rates(it))] for host, it in breakdown.rates.items()),
    )


def print_threads(samples: list[dict[str, float]], title: str) -> None:
    rates = compute_mean_rates(samples)
    names = [key.removeprefix("user ") for key in rates if key.startswith("user ")]
    rows = (
        [name, *(100 * rates[f"{it} {name}"] for it in ("user", "system", "queued"))]
        for name in names
        if rates[f"user {name}"] + rates[f"system {name}"] > 0.02
    )
    print_table(
        [f"Threads of {title}, % of a core", "Computing", "System calls", "Awaiting a core"], rows
    )


def print_slow_entries(entries: list[SlowEntry]) -> None:
    def iter_cells(group: list[SlowEntry]) -> Iterator[str | float]:
        yield f"{len(group) / len(entries):.0%}"
        yield median(it.step.get_duration_ms() for it in group)
        yield median(it.stolen_cores for it in group)
        yield f"{median(it.paused_fraction for it in group):.0%}"
        host_counts = Counter(host for it in group for host in set(it.step.hosts))
        yield ", ".join(
            f"{host} {count / len(group):.0%}" for host, count in host_counts.most_common(3)
        )

    names = Counter(it.step.name for it in entries).most_common()
    rows = (
        [name, *iter_cells([it for it in entries if it.step.name == name])] for name, _ in names
    )
    print_table(
        [
            "Longest step of the slowest 1%",
            "Share",
            "Median ms",
            "Cores stolen",
            "Paused",
            "Machines",
        ],
        rows,
    )


def print_breakdown(breakdown: Breakdown, plan: Plan) -> None:
    percentiles = (
        "{:.1f} / {:.0f}".format(
            *(get_percentile(map(get_latency_ms, run), it) for it in (0.5, 0.99))
        )
        for run in breakdown.runs
    )
    print(f"p50 / p99 of each run's samples: {', '.join(percentiles)} ms.")
    hops_ms = (f"{get_percentile(breakdown.least_hops_ms, it):.2f}" for it in (0.1, 0.5, 0.9))
    print(f"Least hop of a near, the median and a far pair: {', '.join(hops_ms)} ms.")
    print(f"Proposals: {dict(breakdown.leader_counts)}.\n")
    print_steps(breakdown)
    print_phases(breakdown)
    print_machines(breakdown)
    for title, hosts in ("a node", plan.node_hosts), ("a generator", plan.generator_hosts):
        print_threads([it for host in hosts for it in breakdown.rates[host]], title)
    print_slow_entries(breakdown.slow_entries)


def read_traces(plan: Plan, run: Run, paths: dict[str, Path]) -> RunTraces:
    def read_trace(name: str, host: str) -> Trace:
        return Trace(paths[f"{run.get_name()}.{name}.trace"], host)

    hosts = plan.node_hosts
    node_ids = [it for it in plan.list_node_ids() if it not in run.variant.stopped_nodes]
    return RunTraces(
        {it: read_trace(f"node-{it}", hosts[it % len(hosts)]) for it in node_ids},
        [read_trace(f"generator-{index}", host) for index, host in enumerate(plan.generator_hosts)],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan")
    parser.add_argument(
        "output_dirs", type=Path, nargs="+", help="with a HOST.machine for each host"
    )
    parser.add_argument("--start-at", type=int, required=True, help="as for compare_builds.py run")
    options = parser.parse_args()
    plan = read_plan(options.plan)
    paths = {path.name: path for it in options.output_dirs for path in it.iterdir()}
    machines = {
        it: Machine(paths[f"{it}.machine"]) for it in plan.node_hosts + plan.generator_hosts
    }
    breakdowns: dict[str, Breakdown] = defaultdict(Breakdown)
    for run in (it for it in plan.iter_runs() if it.variant.is_traced):
        traces, end_s = read_traces(plan, run, paths), options.start_at + run.start_s + plan.start_s
        for phase in run.workload.read_phases():
            start_s, end_s = end_s, end_s + phase["duration_s"]
            if not phase.get("warmup"):
                title = f"{run.workload.get_name()} {phase['name']}, {run.variant.name}"
                breakdowns[title].add_run(traces, machines, start_s, end_s)
    for title, breakdown in breakdowns.items():
        print(f"## {title}\n")
        print_breakdown(breakdown, plan)


if __name__ == "__main__":
    main()
