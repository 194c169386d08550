"""Checks the markers of lists, as docs/reference/formats.md specifies."""

import hashlib
import re
from dataclasses import dataclass, field
from itertools import islice, takewhile

from .encoding import require

Stream = tuple[int, int] | None
"""The member and stream IDs of receipts, or `None` for a read by position."""


def describe_indexes(stream: Stream) -> str:
    return "positions" if stream is None else f"(member, stream) {stream}, sequence numbers"


def parse_marker_value(marker: bytes, line: bytes) -> int | None:
    match = re.match(marker + b"([ \t]*)", line)
    return int(b"0" + match[1].translate(bytes.maketrans(b" \t", b"01")), 2) if match else None


def compute_link_marker(first_line: bytes) -> bytes:
    bits = f"{int.from_bytes(hashlib.sha256(first_line.strip()).digest()[:3], 'big'):024b}1"
    return bits.encode().translate(bytes.maketrans(b"01", b" \t"))


def parse_link_marker(line: bytes) -> bytes | None:
    match = re.search(rb"([ \t]{25})( \t )?}$", line.rstrip()[-29:])
    return match[1] if match else None


@dataclass
class Run:
    """Lines of one stream whose indexes are consecutive, apart from marked gaps."""

    first_index: int
    next_index: int
    is_list: bool
    line_count: int = 0
    has_end: bool = False
    resume_index: int | None = None
    """Where a list continues after a gap without a marker."""
    is_gap_permitted: bool = False
    """Whether that list's last line has no count marker, as before release 0.8.0."""


@dataclass
class ListChecker:
    runs: dict[Stream, list[Run]] = field(default_factory=dict)
    unindexed_count: int | None = None
    """The lines so far of an open list without indexes."""
    link_marker: bytes = b""
    """Of the later lines of that list."""
    inbox_resume_position: int | None = None
    """Where that list can continue, if it is an inbox that lacks no line so far."""

    def record_position(self, position: int) -> None:
        """Call it after `record_line` for a receipt."""
        if self.inbox_resume_position is not None:
            self.inbox_resume_position = position + 1

    def record_line(self, line: bytes, stream: Stream, index: int | None) -> None:
        """Only the `checkpoint` line of a read has no `index`."""
        runs, is_start = self.runs.setdefault(stream, []), line.startswith(b" \t ")
        preceding_count = parse_marker_value(b"\t \t", line)
        if self.unindexed_count is not None or line.startswith(b" \t  "):
            if is_start:
                inbox_start = parse_marker_value(b" \t  \t", line)
                is_resumed = inbox_start is not None and inbox_start == self.inbox_resume_position
                require(
                    is_resumed or self.unindexed_count is None,
                    "a list is incomplete: it lacks its end",
                )
                self.unindexed_count, self.inbox_resume_position = 0, inbox_start
                self.link_marker = compute_link_marker(line)
            elif parse_marker_value(b"\t\t\t", line) != self.unindexed_count:
                self.inbox_resume_position = None
            require(
                parse_link_marker(line) in (None, self.link_marker),
                "a list is incomplete: it continues with a line of another list",
            )
            count, is_end = self.unindexed_count or 0, line.rstrip().endswith(b" \t }")
            require(
                not is_end or (preceding_count or 0) == count,
                "a list is incomplete: it lacks a line",
            )
            self.unindexed_count = None if is_end else count + 1
            return
        run = runs[-1] if runs and not runs[-1].has_end and not is_start else None
        if index is not None:
            if run and index > run.next_index:
                if preceding_count is not None and preceding_count <= run.line_count:
                    run.next_index = index
                elif run.is_list:
                    run.resume_index, is_start = index, True
            if run is None or run.next_index != index:
                runs.append(run := Run(index, index, is_list=is_start))
            run.next_index += 1
        if run is None or not run.is_list:
            stated_count = preceding_count or parse_marker_value(b"\t\t\t", line) or 0
            has_all_lines = stated_count <= (run.line_count if run else 0)
            require(has_all_lines, "a list is incomplete: it lacks earlier lines")
        if run:
            run.line_count += 1
            run.has_end = line.rstrip().endswith(b" \t }")
            if run.has_end and preceding_count is None:
                earlier_runs = islice(reversed(runs), 1, None)
                for earlier in takewhile(lambda it: it.resume_index is not None, earlier_runs):
                    earlier.is_gap_permitted = True

    def check_completeness(self) -> None:
        """Call it at the end of the file."""
        require(self.unindexed_count is None, "a list is incomplete: it lacks its end")
        for stream, runs in self.runs.items():
            # The index that each open list lacks, with the index that it must reach.
            open_lists: list[tuple[int, int]] = []
            for run in runs:
                open_lists = apply_run(open_lists, run)
            if open_lists:
                name = describe_indexes(stream)
                require(False, f"a list is incomplete: it lacks {name} from {open_lists[0][0]} on")


def apply_run(open_lists: list[tuple[int, int]], run: Run) -> list[tuple[int, int]]:
    """Returns the lists that are open after `run`."""
    if not run.is_list:
        repeated = range(run.first_index + 1, run.next_index)
        return [(index, target) for index, target in open_lists if target or index not in repeated]
    reached = range(run.first_index, run.next_index + 1)
    remaining = [(index, target) for index, target in open_lists if index not in reached]
    targets = [target for index, target in open_lists if index in reached]
    target = max([run.resume_index or 0, *targets])
    is_complete = run.is_gap_permitted or (run.has_end and target <= run.next_index)
    return remaining if is_complete else [*remaining, (run.next_index, target)]
