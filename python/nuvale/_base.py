"""The parts of the blocking and asyncio classes that never wait."""

import warnings
from datetime import date, datetime, time, timezone
from os import PathLike

from . import _native
from ._checkpoint import Checkpoint
from .errors import OpenRangeWarning

_UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)


def convert_time(value: date | None) -> datetime | None:
    """A date stands for its start in UTC."""
    if value is None:
        return None
    if not isinstance(value, date):
        raise TypeError(f"the time is {value!r}, expected a datetime or a date")
    if not isinstance(value, datetime):
        value = datetime.combine(value, time(), timezone.utc)
    if value.utcoffset() is None:
        raise ValueError(f"the time {value} has no time zone")
    return max(value, _UNIX_EPOCH)


def convert_until(value: date | None) -> datetime | None:
    """Like `convert_time`, and warns the client's caller if the range is open."""
    until = convert_time(value)
    if until is not None and not _native.has_range_ended(until):
        message = f"the time range is open, because until={until} is in the future"
        warnings.warn(message, OpenRangeWarning, stacklevel=3)
    return until


class BaseClient:
    def __init__(
        self,
        cluster: _native.Cluster,
        key_file: str | PathLike[str],
        *,
        timeout: float = 10.0,
        preferred_node: int | None = None,
        pinned_node: int | None = None,
        known_checkpoint: Checkpoint | None = None,
    ) -> None:
        """Loads the key. The client connects to a node when a request first needs it.

        Args:
            cluster: The ledger.
            key_file: The key of a member, an auditor or an operator: a path, or a `pkcs11:` URI.
            timeout: The limit in seconds for one request or entry, retries included.
            preferred_node: The node to use while it is healthy.
            pinned_node: The node that gets appends and supplies data. Others confirm reads.
            known_checkpoint: `get_checkpoint()` of an earlier process. Responses must extend it.
        """
        self._client = _native.Client(
            cluster, key_file, timeout, preferred_node, pinned_node, known_checkpoint
        )


class BaseStreamWriter:
    def __init__(self, writer: _native.Writer) -> None:
        self._writer = writer

    @property
    def first_sequence(self) -> int:
        """The sequence number at which this writer started.

        Raises:
            UnavailableError: The client has `pinned_node`, and reached no quorum in `open_stream`.
        """
        return self._writer.first_sequence


class BaseReader:
    def __init__(self, reader: _native.Reader) -> None:
        self._reader = reader

    @property
    def checkpoint(self) -> Checkpoint | None:
        """A committed prefix that has every leaf so far. `None` before the first response."""
        return self._reader.get_checkpoint()

    @property
    def certificate_json(self) -> str | None:
        """The commit certificate of `checkpoint`."""
        return self._reader.format_certificate()
