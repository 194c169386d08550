#!/usr/bin/env python3
"""Rotates keys among 400 members of 7 live nodes, and prints what a receipt and a command cost.

    benchmarks/key_rotations.py target/release/nuvale --rotations 4000

Each line has the medians of `--repeats` runs. CPU times are those of the command's process.
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

MEMBER_COUNT = 400
OPERATOR_QUORUM = 5
MEASURED_EPOCHS = {0, 1, 10, 100, 1000}


class Ledger:
    def __init__(self, executable: Path, repeat_count: int) -> None:
        self.executable, self.repeat_count = executable, repeat_count

    def run_command(self, arguments: str, text: str | None = None) -> str:
        command = [str(self.executable), *arguments.split()]
        result = subprocess.run(command, input=text, capture_output=True, text=True)
        assert result.returncode == 0, (arguments, result.stderr)
        return result.stdout

    def rotate_key(self, epoch: int) -> None:
        member_id = 1 + epoch % (MEMBER_COUNT - 1)
        part = self.run_command(
            f"keygen member --id {member_id} --name BANK{member_id:04} --key next.key"
        )
        Path("next.toml").write_text(part)
        options = "--key ledger/operators/0.key --timeout 60s"
        self.run_command(f"configuration propose {options} --rekey next.toml --output change.json")
        for operator_id in range(OPERATOR_QUORUM):
            self.run_command(
                f"configuration sign --key ledger/operators/{operator_id}.key change.json"
            )
        self.run_command(f"configuration submit {options} change.json")
        Path("change.json").unlink()
        Path("next.key").unlink()

    def measure_cpu_ms(
        self, arguments: str, text: str | None = None, is_first_run: bool = False
    ) -> float:
        """With `is_first_run`, the command knows only the genesis."""
        durations_ms = []
        for _ in range(self.repeat_count):
            options = ""
            if is_first_run:
                shutil.rmtree("new", ignore_errors=True)
                Path("new").mkdir()
                shutil.copy("ledger/cluster.toml", "new")
                options = " --cluster new" + " --checkpoint-file new/checkpoint" * (
                    "--key" in arguments
                )
            start_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            self.run_command(arguments + options, text)
            durations_ms.append(
                1000 * (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_s)
            )
        return round(statistics.median(durations_ms), 1)

    def measure_costs(self) -> dict[str, float]:
        append = "append --key ledger/members/0.key --timeout 60s --lines -"
        sequence = json.loads(self.run_command(append, "payment"))["sequence"]
        receipt = self.run_command(f"receipt --key ledger/members/0.key --sequence {sequence}")
        epoch_file = Path("ledger/cluster.epochs.json")
        return {
            "receipt_bytes": len(receipt),
            "epoch_file_bytes": epoch_file.stat().st_size if epoch_file.exists() else 0,
            "append_cpu_ms": self.measure_cpu_ms(append, "payment"),
            "first_append_cpu_ms": self.measure_cpu_ms(append, "payment", is_first_run=True),
            "verify_cpu_ms": self.measure_cpu_ms("verify -", receipt, is_first_run=True),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("--rotations", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    ledger = Ledger(options.executable.resolve(), options.repeats)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["NUVALE_CLUSTER"] = "ledger"
        arguments = (
            f"dev --cluster-dir ledger --members {MEMBER_COUNT} --base-port {options.base_port}"
        )
        command = [str(ledger.executable), *arguments.split()]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as cluster:
            try:
                assert b"ready\n" in (cluster.stdout or []), "the cluster did not start"
                start_s = time.monotonic()
                for epoch in range(options.rotations + 1):
                    if epoch > 0:
                        ledger.rotate_key(epoch)
                    if epoch in MEASURED_EPOCHS or epoch % 1000 == 0 or epoch == options.rotations:
                        progress = {"epoch": epoch, "elapsed_s": round(time.monotonic() - start_s)}
                        print(json.dumps(progress | ledger.measure_costs()), flush=True)
            except AssertionError:
                for log_file in sorted(Path("ledger/nodes").glob("*/node.log")):
                    print(log_file, *log_file.read_text().splitlines()[-40:], sep="\n")
                raise
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
