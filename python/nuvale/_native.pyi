from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator, Sequence
from datetime import datetime
from os import PathLike
from types import GenericAlias
from typing import Any, Generic, Literal, TypeVar, final

from _typeshed import SupportsWrite
from typing_extensions import Self, disjoint_base

from ._checkpoint import Checkpoint
from ._keyed_entry import KeyedEntry
from ._verification import VerifiedLines

__all__ = [
    "VERSION",
    "AsyncioIterator",
    "BlockingIterator",
    "Client",
    "Cluster",
    "Cutoff",
    "DatedEntry",
    "ExportReader",
    "Leaf",
    "Operation",
    "Reader",
    "Receipt",
    "ReceiptReader",
    "SelectedReceipts",
    "Statement",
    "WakeQueue",
    "Writer",
    "has_range_ended",
    "load_receipt",
    "write_receipts",
]

_Result = TypeVar("_Result")

VERSION: str

def load_receipt(encoded_epochs: bytes, json: str) -> Receipt: ...
def write_receipts(receipts: Sequence[Receipt], file: SupportsWrite[bytes]) -> None:
    """Writes one line of JSON per receipt to a binary file."""

@final
class Cluster:
    """A ledger, as its `cluster.toml` defines it."""

    def __new__(cls, cluster_file: str | PathLike[str]) -> Cluster: ...
    @property
    def ledger_id(self) -> str: ...
    def verify_receipt(self, line: str | bytes) -> Receipt:
        """Verifies one receipt offline and returns its content."""

    def verify_cutoff(self, line: str | bytes) -> Cutoff:
        """Verifies one cutoff proof offline and returns its content."""

    def verify_lines(self, lines: Iterable[str | bytes]) -> VerifiedLines:
        """Verifies receipts, evidence and proofs offline, and returns their count."""

@final
class Cutoff:
    """Verified proof of the ledger's size at a time."""

    @property
    def time(self) -> datetime: ...
    @property
    def checkpoint(self) -> Checkpoint: ...
    def includes(self, receipt: Receipt) -> bool:
        """Whether the entry of `receipt` is before the cutoff.

        Raises:
            VerificationError: Either proves a recovery that has dropped the entries of the other.
        """

    def to_json(self) -> str:
        """One line that verifies with the genesis alone."""

@final
class Receipt:
    """Verified proof that an entry is committed at a position."""

    @property
    def position(self) -> int: ...
    @property
    def member_id(self) -> int: ...
    @property
    def stream_id(self) -> int: ...
    @property
    def sequence(self) -> int: ...
    @property
    def payload(self) -> bytes: ...
    @property
    def recipients(self) -> list[int]: ...
    @property
    def idempotency_key(self) -> str | None: ...
    @property
    def reference(self) -> str | None: ...
    @property
    def is_repeat(self) -> bool:
        """Whether `append_once` has returned it for an entry that was committed earlier."""

    @property
    def recorded_at(self) -> datetime | None:
        """The time by which the entry was recorded. A recovery block's certificate has none."""

    def to_json(self) -> str:
        """Returns one line of JSON that verifies offline."""

@final
class Leaf:
    """One verified position. The entry's fields are `None` unless the client may see them."""

    @property
    def position(self) -> int: ...
    @property
    def leaf_hash(self) -> str: ...
    @property
    def kind(self) -> Literal["entry", "hidden", "configuration"]: ...
    @property
    def member_id(self) -> int | None: ...
    @property
    def stream_id(self) -> int | None: ...
    @property
    def sequence(self) -> int | None: ...
    @property
    def payload(self) -> bytes | None: ...
    @property
    def recipients(self) -> list[int]: ...
    @property
    def idempotency_key(self) -> str | None: ...
    @property
    def reference(self) -> str | None: ...

@final
class DatedEntry:
    """A verified entry with the time of the block that appended it."""

    @property
    def position(self) -> int: ...
    @property
    def block_time(self) -> datetime: ...
    @property
    def member_id(self) -> int: ...
    @property
    def stream_id(self) -> int: ...
    @property
    def sequence(self) -> int: ...
    @property
    def payload(self) -> bytes: ...
    @property
    def recipients(self) -> list[int]: ...
    @property
    def idempotency_key(self) -> str | None: ...
    @property
    def reference(self) -> str | None: ...

@final
class WakeQueue:
    def fileno(self) -> int: ...
    def take_tokens(self) -> list[int]: ...

@final
class Operation(Generic[_Result]):
    @classmethod
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    def wait(self) -> _Result: ...
    def poll(self, queue: WakeQueue, token: int) -> bool: ...
    def cancel(self) -> None: ...

@final
class Writer:
    @property
    def first_sequence(self) -> int: ...
    def append(
        self, payload: bytes | bytearray, to: Sequence[int], reference: str | None
    ) -> Operation[Receipt]: ...
    def append_many(
        self, payloads: Iterable[bytes | bytearray], to: Sequence[int], reference: str | None
    ) -> Operation[list[Receipt]]: ...

@final
class Reader:
    def take_item(self) -> Leaf | None: ...
    def fetch_page(self) -> Operation[bool]: ...
    def get_checkpoint(self) -> Checkpoint | None: ...
    def format_certificate(self) -> str | None: ...

@final
class ExportReader:
    def take_item(self) -> list[DatedEntry] | None: ...
    def fetch_page(self) -> Operation[bool]: ...

@final
class ReceiptReader:
    def take_item(self) -> Receipt | None: ...
    def fetch_page(self) -> Operation[bool]: ...

@final
class SelectedReceipts:
    def take_item(self) -> Receipt | None: ...
    def fetch_page(self) -> Operation[bool]: ...

@final
class Statement:
    """Verified proof of how many entries a member has sent and received between two cutoffs."""

    @property
    def member_id(self) -> int: ...
    @property
    def sent_count(self) -> int: ...
    @property
    def received_count(self) -> int: ...
    @property
    def since(self) -> Cutoff | None: ...
    @property
    def until(self) -> Cutoff: ...
    def to_json(self) -> str:
        """The first line of the statement's file. The lines of its receipts must follow."""

@disjoint_base
class BlockingIterator(Iterator[_Result]):
    @classmethod
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    def __new__(cls, reader: Reader | ReceiptReader | ExportReader | SelectedReceipts) -> Self: ...
    def __iter__(self, /) -> Self: ...
    def __next__(self, /) -> _Result: ...
    def close(self) -> None: ...

@disjoint_base
class AsyncioIterator(AsyncIterator[_Result]):
    @classmethod
    def __class_getitem__(cls, key: Any) -> GenericAlias: ...
    def __new__(cls, reader: Reader | ReceiptReader | ExportReader | SelectedReceipts) -> Self: ...
    def __aiter__(self, /) -> Self: ...
    def __anext__(self, /) -> Coroutine[Any, Any, _Result]: ...
    def aclose(self) -> Coroutine[Any, Any, None]: ...

@final
class Client:
    def __new__(
        cls,
        cluster: Cluster,
        key_file: str | PathLike[str],
        timeout: float,
        preferred_node: int | None,
        pinned_node: int | None,
        known_checkpoint: Checkpoint | None,
    ) -> Client: ...
    def open_stream(self, stream_id: int, first_sequence: int | None) -> Operation[Writer]: ...
    def append_once(self, entry: KeyedEntry) -> Operation[Receipt]: ...
    def append_many_once(self, entries: Iterable[KeyedEntry]) -> Operation[list[Receipt]]: ...
    def read_inbox(
        self,
        from_position: int,
        member_id: int | None,
        follow: bool,
        since: datetime | None,
        until: datetime | None,
    ) -> SelectedReceipts: ...
    def find_by_reference(
        self, reference: str, since: datetime | None, until: datetime | None
    ) -> SelectedReceipts: ...
    def read_statement(
        self, member_id: int | None, since: datetime | None, until: datetime | None
    ) -> Operation[tuple[Statement, SelectedReceipts]]: ...
    def get_receipt(
        self, stream_id: int, sequence: int, member_id: int | None
    ) -> Operation[Receipt | None]: ...
    def list_receipts(
        self,
        stream_id: int,
        from_sequence: int,
        member_id: int | None,
        since: datetime | None,
        until: datetime | None,
    ) -> ReceiptReader: ...
    def export(
        self,
        from_position: int,
        member_id: int | None,
        follow: bool,
        since: datetime | None,
        until: datetime | None,
    ) -> ExportReader: ...
    def list_streams(self, member_id: int | None) -> Operation[list[int]]: ...
    def get_block_times(self, positions: list[int]) -> Operation[list[datetime]]: ...
    def prove_cutoff(self, time: datetime | None) -> Operation[Cutoff]: ...
    def prove_inclusion(self, position: int) -> Operation[str]: ...
    def prove_consistency(self, old_checkpoint: Checkpoint) -> Operation[str]: ...
    def get_next_sequence(self, stream_id: int, member_id: int | None) -> Operation[int]: ...
    def get_checkpoint(self) -> Operation[Checkpoint]: ...
    def read(
        self,
        from_position: int,
        count: int | None,
        min_size: int,
        follow: bool,
        since: datetime | None,
        until: datetime | None,
    ) -> Reader: ...

def has_range_ended(until: datetime) -> bool: ...
