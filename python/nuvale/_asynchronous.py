"""The asyncio API. It mirrors `_blocking`, which documents each method."""

from collections.abc import AsyncIterator, Iterable, Sequence
from datetime import date, datetime

from ._base import BaseClient, BaseReader, BaseStreamWriter, convert_time, convert_until
from ._checkpoint import Checkpoint
from ._event_loop import wait_for_result
from ._keyed_entry import KeyedEntry
from ._native import AsyncioIterator, Cutoff, DatedEntry, Leaf, Receipt, Statement


class AsyncStreamWriter(BaseStreamWriter):
    """Appends to one stream, exactly once and in the order in which the calls start.

    Cancellation ends the wait and not the append, so the outcome is then unknown.
    """

    async def append(
        self, payload: bytes | bytearray, *, to: Sequence[int] = (), reference: str | None = None
    ) -> Receipt:
        """See `StreamWriter.append`."""
        return await wait_for_result(self._writer.append(payload, to, reference))

    async def append_many(
        self,
        payloads: Iterable[bytes | bytearray],
        *,
        to: Sequence[int] = (),
        reference: str | None = None,
    ) -> list[Receipt]:
        """See `StreamWriter.append_many`."""
        return await wait_for_result(self._writer.append_many(payloads, to, reference))


class AsyncReader(BaseReader, AsyncioIterator[Leaf]):
    """Yields verified leaves in order. After an exception it continues at the same position."""


class AsyncClient(BaseClient):
    """Appends and reads with one key, and verifies every response. Any event loop may use it."""

    async def open_stream(
        self, stream_id: int = 0, *, first_sequence: int | None = None
    ) -> AsyncStreamWriter:
        """See `Client.open_stream`."""
        operation = self._client.open_stream(stream_id, first_sequence)
        return AsyncStreamWriter(await wait_for_result(operation))

    def read(
        self,
        from_position: int = 0,
        count: int | None = None,
        *,
        min_size: int = 0,
        since: date | None = None,
        until: date | None = None,
    ) -> AsyncReader:
        """See `Client.read`."""
        return AsyncReader(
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
    ) -> AsyncReader:
        """See `Client.follow`."""
        return AsyncReader(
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
    ) -> AsyncIterator[list[DatedEntry]]:
        """See `Client.export`."""
        end = convert_time(until) if follow else convert_until(until)
        return AsyncioIterator(
            self._client.export(from_position, member_id, follow, convert_time(since), end)
        )

    async def append_once(
        self,
        payload: bytes | bytearray,
        idempotency_key: str,
        *,
        to: Sequence[int] = (),
        reference: str | None = None,
    ) -> Receipt:
        """See `Client.append_once`."""
        entry = KeyedEntry(payload, idempotency_key, to, reference)
        return await wait_for_result(self._client.append_once(entry))

    async def append_many_once(self, entries: Iterable[KeyedEntry]) -> list[Receipt]:
        """See `Client.append_many_once`."""
        return await wait_for_result(self._client.append_many_once(entries))

    def read_inbox(
        self,
        from_position: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> AsyncIterator[Receipt]:
        """See `Client.read_inbox`."""
        times = convert_time(since), convert_until(until)
        return AsyncioIterator(self._client.read_inbox(from_position, member_id, False, *times))

    def follow_inbox(
        self,
        from_position: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> AsyncIterator[Receipt]:
        """See `Client.follow_inbox`."""
        times = convert_time(since), convert_time(until)
        return AsyncioIterator(self._client.read_inbox(from_position, member_id, True, *times))

    def find_by_reference(
        self, reference: str, *, since: date | None = None, until: date | None = None
    ) -> AsyncIterator[Receipt]:
        """See `Client.find_by_reference`."""
        return AsyncioIterator(
            self._client.find_by_reference(reference, convert_time(since), convert_until(until))
        )

    async def read_statement(
        self, *, until: date, since: date | None = None, member_id: int | None = None
    ) -> tuple[Statement, AsyncIterator[Receipt]]:
        """See `Client.read_statement`."""
        operation = self._client.read_statement(member_id, convert_time(since), convert_time(until))
        statement, receipts = await wait_for_result(operation)
        return statement, AsyncioIterator(receipts)

    async def get_receipt(
        self, stream_id: int, sequence: int, *, member_id: int | None = None
    ) -> Receipt | None:
        """See `Client.get_receipt`."""
        return await wait_for_result(self._client.get_receipt(stream_id, sequence, member_id))

    async def list_streams(self, *, member_id: int | None = None) -> list[int]:
        """See `Client.list_streams`."""
        return await wait_for_result(self._client.list_streams(member_id))

    def list_receipts(
        self,
        stream_id: int,
        from_sequence: int = 0,
        *,
        member_id: int | None = None,
        since: date | None = None,
        until: date | None = None,
    ) -> AsyncIterator[Receipt]:
        """See `Client.list_receipts`."""
        reader = self._client.list_receipts(
            stream_id, from_sequence, member_id, convert_time(since), convert_until(until)
        )
        return AsyncioIterator(reader)

    async def get_block_times(self, positions: Iterable[int]) -> list[datetime]:
        """See `Client.get_block_times`."""
        return await wait_for_result(self._client.get_block_times(list(positions)))

    async def prove_cutoff(self, time: date) -> Cutoff:
        """See `Client.prove_cutoff`."""
        return await wait_for_result(self._client.prove_cutoff(convert_time(time)))

    async def prove_inclusion(self, position: int) -> str:
        """See `Client.prove_inclusion`."""
        return await wait_for_result(self._client.prove_inclusion(position))

    async def prove_consistency(self, old_checkpoint: Checkpoint) -> str:
        """See `Client.prove_consistency`."""
        return await wait_for_result(self._client.prove_consistency(old_checkpoint))

    async def get_next_sequence(self, stream_id: int, *, member_id: int | None = None) -> int:
        """See `Client.get_next_sequence`."""
        return await wait_for_result(self._client.get_next_sequence(stream_id, member_id))

    async def get_checkpoint(self) -> Checkpoint:
        """See `Client.get_checkpoint`."""
        return await wait_for_result(self._client.get_checkpoint())
