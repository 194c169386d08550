from collections.abc import Sequence
from typing import NamedTuple


class KeyedEntry(NamedTuple):
    """The arguments of one `Client.append_once`."""

    payload: bytes | bytearray
    idempotency_key: str
    to: Sequence[int] = ()
    reference: str | None = None
