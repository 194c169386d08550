"""Runs client commands of the `nuvale` binary."""

import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path


class CommandError(Exception):
    """A command that the check depends on failed."""


@dataclass(frozen=True)
class Cli:
    binary: Path
    cluster_directory: Path

    def build_command(self, key: str, checkpoint_file: Path, *arguments: object) -> list[str]:
        command = [
            *(self.binary, *arguments),
            *("--cluster", self.cluster_directory, "--key", self.cluster_directory / key),
            *("--checkpoint-file", checkpoint_file),
        ]
        return list(map(str, command))

    def run_command(
        self, key: str, checkpoint_file: Path, *arguments: object, stdin: bytes = b""
    ) -> subprocess.CompletedProcess[bytes]:
        command = self.build_command(key, checkpoint_file, *arguments)
        return subprocess.run(command, input=stdin, capture_output=True)

    def fetch_lines(self, key: str, *arguments: object) -> list[bytes]:
        """Returns the output of a command that starts without a known checkpoint."""
        with tempfile.TemporaryDirectory() as directory:
            result = self.run_command(key, Path(directory, "checkpoint"), *arguments)
        if result.returncode:
            raise CommandError(f"{arguments} exited {result.returncode}: {result.stderr.decode()}")
        return result.stdout.splitlines()
