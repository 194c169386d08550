"""Splits a file into entries as `nuvale append --lines` does."""

from codecs import BOM_UTF8
from collections.abc import Iterable, Iterator


def read_entries(lines: Iterable[bytes]) -> Iterator[bytes]:
    """Yields each non-empty line of a binary file without its LF or CRLF."""
    for line_number, line in enumerate(lines, 1):
        if b"\0" in line:
            raise ValueError(f"line {line_number} has a NUL byte, expected UTF-8 text")
        if line_number == 1:
            if not line.endswith(b"\n") and b"\r" in line.rstrip():
                raise ValueError("the input has CR line ends, expected LF or CRLF")
            line = line.removeprefix(BOM_UTF8)
        if entry := line.removesuffix(b"\n").removesuffix(b"\r"):
            yield entry
