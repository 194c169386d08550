"""The blocking API. Every wait releases the GIL and can be interrupted by a signal."""

from collections.abc import Iterable, Iterator, Sequence
from datetime import date, datetime

from ._base import BaseClient, BaseReader, BaseStreamWriter, convert_time, convert_until
from ._checkpoint import Checkpoint
from ._keyed_entry import KeyedEntry
from ._native import BlockingIterator, Cutoff, DatedEntry, Leaf, Receipt, Statement


class StreamWriter(BaseStreamWriter):
    """Appends to one stream, exactly once and in the order of the calls. Threads may share it.

    `KeyboardInterrupt` ends the wait and not the append, so the outcome is then unknown.
    """

    def append(
        self, payload: bytes | bytearray, *, to: Sequence[int] = (), reference: str | None = None
    ) -> Receipt:
        """Appends one entry and returns its verified receipt.

        `to` has up to 4 members, who get the entry in their inboxes. They, the sender and auditors
        can find it by `reference`.

        Raises:
            RejectedError: This call has not appended the entry.
            OutcomeUnknownError: The entry may be in the ledger.
        """
        return self._writer.append(payload, to, reference).wait()

    def append_many(
        self,
        payloads: Iterable[bytes | bytearray],
        *,
        to: Sequence[int] = (),
        reference: str | None = None,
    ) -> list[Receipt]:
        """Appends the entries in order and returns their verified receipts. It is not atomic.

        Raises:
            IncompleteAppendError: An entry has no receipt. `outcomes` describes every entry.
        """
        return self._writer.append_many(payloads, to, reference).wait()


class Reader(BaseReader, BlockingIterator[Leaf]):
    """Yields verified leaves in order. After an exception it continues at the same position."""


class Client(BaseClient):
    """Appends and reads with one key, and verifies every response. Threads may share it."""

    def open_stream(self, stream_id: int = 0, *, first_sequence: int | None = None) -> StreamWriter:
        """Returns a writer for one of this member's streams.

        By default the writer continues the stream. With `first_sequence`, its entries are numbered
        from there, and an entry that is already committed under its number gets its original
        receipt. That makes appends safe to repeat after a crash.
        """
        return StreamWriter(self._client.open_stream(stream_id, first_sequence).wait())

    def read(
        self,
        from_position: int = 0,
        count: int | None = None,
        *,
        min_size: int = 0,
        since: date | None = None,
        until: date | None = None,
    ) -> Reader:
        """Reads up to `count` leaves of a prefix that includes this client's acknowledged appends.

        The prefix also has at least `min_size` leaves. `since` is inclusive, `until` is exclusive,
        and each is a `datetime` with a time zone or a `date` in UTC. If `until` has passed, the
        range is complete, or the reader raises `UnavailableError`.
        """
        return Reader(
            self._client.read(
                from_position,
                count,
                min_size,
                follow=False,
                since=convert_time(since),
                until=convert_until(until),
            )
        )

    def follow(
        self,
        from_position: int = 0,
        count: int | None = None,
        *,
        since: date | None = None,
        until: date | None = None,
    ) -> Reader:
        """Waits for new leaves, until it has read `count` or the range of `until` is complete."""
        return Reader(
            self._client.read(
                from_position,
                count,
                min_size=0,
                follow=True,
                since=convert_time(since),
                until=convert_time(until),
            )
        )

    def export(
        self,
        from_position: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
        follow: bool = False,
    ) -> Iterator[list[DatedEntry]]:
        """Yields pages of verified entries with their block times, in the order of positions.

        A member gets its own entries, and an auditor everyone's or those of `member_id`. With
        `follow` it waits for new entries, until the range of `until` is complete. After an
        exception it continues at the same position.
        """
        end = convert_time(until) if follow else convert_until(until)
        return BlockingIterator(
            self._client.export(from_position, member_id, follow, convert_time(since), end)
        )

    def append_once(
        self,
        payload: bytes | bytearray,
        idempotency_key: str,
        *,
        to: Sequence[int] = (),
        reference: str | None = None,
    ) -> Receipt:
        """Appends the entry, unless this member has used `idempotency_key` in the last 7 days.

        A repeat returns the original receipt, with `is_repeat` set. So after any exception or
        crash, any process may call it again.

        Raises:
            RejectedError: With the reason "key_conflict" if the key belongs to another entry.
            OutcomeUnknownError: The entry may be in the ledger.
        """
        entry = KeyedEntry(payload, idempotency_key, to, reference)
        return self._client.append_once(entry).wait()

    def append_many_once(self, entries: Iterable[KeyedEntry]) -> list[Receipt]:
        """Like `append_once` for each entry. One may fail while later ones commit.

        Raises:
            IncompleteAppendError: An entry has no receipt. `outcomes` describes every entry.
        """
        return self._client.append_many_once(entries).wait()

    def read_inbox(
        self,
        from_position: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> Iterator[Receipt]:
        """Yields the receipts of the entries that a member has received, by position.

        No node can omit one. After an exception, the iterator continues at the same receipt.
        """
        times = convert_time(since), convert_until(until)
        return BlockingIterator(self._client.read_inbox(from_position, member_id, False, *times))

    def follow_inbox(
        self,
        from_position: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> Iterator[Receipt]:
        """Like `read_inbox`, and then waits for further entries, until `until` if it is given."""
        times = convert_time(since), convert_time(until)
        return BlockingIterator(self._client.read_inbox(from_position, member_id, True, *times))

    def find_by_reference(
        self, reference: str, *, since: date | None = None, until: date | None = None
    ) -> Iterator[Receipt]:
        """Like `read_inbox`, for the entries with `reference` that this key may read."""
        return BlockingIterator(
            self._client.find_by_reference(reference, convert_time(since), convert_until(until))
        )

    def read_statement(
        self, *, until: date, since: date | None = None, member_id: int | None = None
    ) -> tuple[Statement, Iterator[Receipt]]:
        """Proves what a member has sent and received between two cutoffs.

        The iterator yields the receipts of the `sent_count` sent entries, and then those of the
        received ones. Save the statement's `to_json()` and then those with `write_receipts`, which
        marks their lines, so that `Cluster.verify_lines` also notices a missing first line.
        """
        operation = self._client.read_statement(member_id, convert_time(since), convert_time(until))
        statement, receipts = operation.wait()
        return statement, BlockingIterator(receipts)

    def get_receipt(
        self, stream_id: int, sequence: int, *, member_id: int | None = None
    ) -> Receipt | None:
        """Returns an entry's receipt, or `None` if a quorum has no such entry.

        An auditor passes `member_id`.
        """
        return self._client.get_receipt(stream_id, sequence, member_id).wait()

    def list_streams(self, *, member_id: int | None = None) -> list[int]:
        """Returns the IDs of a member's streams in ascending order, according to a quorum."""
        return self._client.list_streams(member_id).wait()

    def list_receipts(
        self,
        stream_id: int,
        from_sequence: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> Iterator[Receipt]:
        """Yields the receipts of a stream up to its head, one page in memory at a time.

        After an exception, the iterator continues at the same receipt.
        """
        reader = self._client.list_receipts(
            stream_id, from_sequence, member_id, convert_time(since), convert_until(until)
        )
        return BlockingIterator(reader)

    def get_block_times(self, positions: Iterable[int]) -> list[datetime]:
        """Returns each position's block time, by which `since` and `until` select."""
        return self._client.get_block_times(list(positions)).wait()

    def prove_cutoff(self, time: date) -> Cutoff:
        """Proves the ledger's size at `time`, which is the same in every call.

        Raises:
            ValueError: `time` has no time zone, or is more than 5 s in the future.
        """
        return self._client.prove_cutoff(convert_time(time)).wait()

    def prove_inclusion(self, position: int) -> str:
        """Returns a line of JSON that proves the leaf hash at `position`, and shows no payload."""
        return self._client.prove_inclusion(position).wait()

    def prove_consistency(self, old_checkpoint: Checkpoint) -> str:
        """Returns a line of JSON that proves that the ledger extends `old_checkpoint`."""
        return self._client.prove_consistency(old_checkpoint).wait()

    def get_next_sequence(self, stream_id: int, *, member_id: int | None = None) -> int:
        """Returns the number of committed entries of a stream, according to a quorum."""
        return self._client.get_next_sequence(stream_id, member_id).wait()

    def get_checkpoint(self) -> Checkpoint:
        """Returns the highest checkpoint that this client has verified, for `known_checkpoint`."""
        return self._client.get_checkpoint().wait()
