from typing import NamedTuple


class Gap(NamedTuple):
    """The sequence numbers that are missing between two entries of a stream.

    Without `member_id` and `stream_id`, the positions that are missing between two reads.
    """

    member_id: int | None
    stream_id: int | None
    first: int
    last: int


class VerifiedLines(int):
    """The number of valid lines, with what those lines do not prove."""

    statement_count: int
    """The complete statements. Without one, nothing shows that no receipt is missing."""
    hash_only_count: int
    """The leaves that are proved by their hash alone, without a payload."""
    gap_count: int
    gaps: list[Gap]
    """The first 20."""
