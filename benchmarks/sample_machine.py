#!/usr/bin/env python3
"""Records a Linux machine's counters and pauses for break_down_time.py, as JSON lines."""

import argparse
import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PROBE_INTERVAL_S, MIN_PAUSE_S = 0.002, 0.003
CPU_INTERVAL_S, COUNTER_INTERVAL_S = 0.1, 1.0


def read_cpu_times_s() -> dict[str, float]:
    with Path("/proc/stat").open() as file:
        ticks = file.readline().split()[1:]
    return {name: int(count) / TICKS_PER_S for name, count in zip(CPU_FIELDS, ticks, strict=False)}


def read_device_counters(directory: Path) -> dict[str, float]:
    device = directory.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    counters = {"disk_busy_s": int(disk[9]) / 1000, "disk_bytes": int(disk[6]) * 512}
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in snmp if line.startswith("Tcp:")), strict=True))
    counters |= {name: int(tcp[name]) for name in ("InSegs", "OutSegs", "RetransSegs")}
    paths = Path("/sys/class/net").glob("*/statistics/tx_bytes")
    return counters | {f"sent_bytes {it.parts[-3]}": int(it.read_text()) for it in paths}


def read_thread_times_s() -> dict[str, float]:
    """The CPU time of the ledger's threads, and their time in the run queue, by thread name."""
    times_s: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if not (process / "comm").read_text().startswith("nuvale"):
                continue
            for thread in (process / "task").iterdir():
                name, _, fields = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                user_ticks, system_ticks = map(int, fields.split()[11:13])
                times_s[f"user {name}"] += user_ticks * 1_000_000 // TICKS_PER_S
                times_s[f"system {name}"] += system_ticks * 1_000_000 // TICKS_PER_S
                times_s[f"queued {name}"] += (
                    int((thread / "schedstat").read_text().split()[1]) // 1000
                )
    return {key: time_us / 1e6 for key, time_us in times_s.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--state-dir", type=Path, required=True, help="on the ledger's disk")
    options = parser.parse_args()
    end_s, cpu_due_s, counters_due_s = time.time() + options.duration_s, 0.0, 0.0
    while (start_s := time.time()) < end_s:
        time.sleep(PROBE_INTERVAL_S)
        now_s = time.time()
        if (pause_s := now_s - start_s - PROBE_INTERVAL_S) > MIN_PAUSE_S:
            print(json.dumps({"time_s": round(now_s, 4), "pause_s": round(pause_s, 4)}))
        if now_s >= cpu_due_s:
            cpu_due_s = now_s + CPU_INTERVAL_S
            print(json.dumps({"time_s": round(now_s, 4), "steal_s": read_cpu_times_s()["steal"]}))
        if now_s >= counters_due_s:
            counters_due_s = now_s + COUNTER_INTERVAL_S
            counters = read_cpu_times_s() | read_device_counters(options.state_dir)
            print(
                json.dumps({"time_s": now_s, "counters": counters | read_thread_times_s()}),
                flush=True,
            )


if __name__ == "__main__":
    main()
