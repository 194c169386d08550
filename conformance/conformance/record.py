"""What clients sent and got back, and what the checker found in it."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import orjson

from .encoding import Json
from .history import History, read_history
from .operations import Operation, read_operations

MAX_EXAMPLES = 5


@dataclass
class Record:
    histories: list[History]
    samples: list[list[Json]]
    """The operations of each `Sampler`, in order."""
    operations: list[Operation]
    """Those of all instances of `Worker`."""
    outages: list[tuple[float, float]] = field(default_factory=list)
    """Intervals of Unix time in which no quorum of nodes could communicate."""
    wrong_clocks_end_s: float = 0
    """The Unix time until which more than `max_faulty` nodes had wrong clocks."""
    broken_node_ids: set[int] = field(default_factory=set)
    """The only nodes that evidence may name."""
    equivocating_node_ids: set[int] = field(default_factory=set)
    """Nodes that evidence must name."""


def read_record(directory: Path) -> Record:
    return Record(
        [read_history(path) for path in sorted(directory.glob("*.history"))],
        [
            [orjson.loads(line) for line in path.read_bytes().splitlines()]
            for path in sorted(directory.glob("*.samples"))
        ],
        [item for path in sorted(directory.glob("*.operations")) for item in read_operations(path)],
    )


@dataclass
class Findings:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    """The first violations of each broken promise."""
    counts: Counter[str] = field(default_factory=Counter)
    """How much was checked."""

    def expect(self, condition: object, promise: str, violation: str) -> None:
        if not condition:
            self.add_violation(promise, violation)

    def add_violation(self, promise: str, violation: str) -> None:
        if len(self.violations[promise]) < MAX_EXAMPLES:
            self.violations[promise].append(violation)
