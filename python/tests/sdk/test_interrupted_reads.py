"""Iterators that an exception or a signal interrupts."""

import asyncio
import signal
import subprocess
from contextlib import aclosing, closing, suppress
from pathlib import Path

import pytest

import nuvale

from support import BINARY, TIMEOUT_S, wait_until

ENTRY_COUNT = 30_000


def test_a_list_of_receipts_continues_after_an_exception(cluster):
    cluster.create_client().open_stream().append_many([b"entry"] * 3)
    blocking = cluster.create_client(timeout=1).list_receipts(0)
    asynchronous = cluster.create_client(0, nuvale.AsyncClient, timeout=1).list_receipts(0)
    sequences = []

    async def read_receipts():
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        with pytest.raises(nuvale.UnavailableError):
            next(blocking)
        with pytest.raises(nuvale.UnavailableError):
            await anext(asynchronous)
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(asynchronous), 0)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        for _ in range(TIMEOUT_S):
            with suppress(nuvale.UnavailableError):
                sequences.extend(receipt.sequence for receipt in blocking)
                sequences.extend([receipt.sequence async for receipt in asynchronous])

    asyncio.run(read_receipts())
    assert sequences == [0, 1, 2] * 2


class SignalError(Exception):
    pass


@pytest.mark.parametrize("client_class", [nuvale.Client, nuvale.AsyncClient])
def test_a_signal_handler_that_raises_skips_no_leaf(shared_cluster, stream_id, client_class):
    writer = shared_cluster.create_client().open_stream(stream_id)
    start = writer.append_many([b"entry"] * ENTRY_COUNT)[0].position
    reader, leaves = shared_cluster.create_client(0, client_class).read(start, ENTRY_COUNT), []
    package = str(Path(nuvale.__file__).parent)

    def raise_in_iterator(_, frame):
        if frame.f_code.co_filename.startswith(package) and "next" in frame.f_code.co_name:
            raise SignalError

    async def read_leaves():
        while True:
            with suppress(SignalError):
                if client_class is nuvale.Client:
                    return leaves.extend(reader)
                while leaf := await anext(reader, None):
                    leaves.append(leaf)
                return None

    previous_handler = signal.signal(signal.SIGALRM, raise_in_iterator)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    try:
        asyncio.run(read_leaves())
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        # Ignoring the signal discards one that is still pending.
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        signal.signal(signal.SIGALRM, previous_handler)
    assert [leaf.position for leaf in leaves] == list(range(start, start + ENTRY_COUNT))


def test_an_idle_follow_command_prints_its_checkpoint(shared_cluster, client, stream_id, tmp_path):
    client.open_stream(stream_id).append(b"entry")
    path = tmp_path / "checkpoint"
    identity = ["--cluster", shared_cluster.cluster_file, "--key", shared_cluster.get_key_file()]
    options = ["--checkpoint-file", path, "--from=1000000000", "--timeout", TIMEOUT_S]
    command = [BINARY, "read", "--follow", *identity, *options]
    follower = shared_cluster.start_process("follower", command, stdout=subprocess.PIPE)
    wait_until(path.exists, "the follower has a checkpoint")
    assert shared_cluster.stop_process("follower", signal.SIGTERM) == 0
    assert nuvale.Cluster(shared_cluster.cluster_file).verify_lines(follower.stdout) == 1


def test_closing_a_list_of_receipts_ends_it(shared_cluster, client, stream_id):
    client.open_stream(stream_id).append_many([b"entry"] * 3)
    with closing(client.list_receipts(stream_id)) as receipts:
        assert next(receipts).sequence == 0
    assert list(receipts) == []

    async def read_receipts():
        async_client = shared_cluster.create_client(0, nuvale.AsyncClient)
        async with aclosing(async_client.list_receipts(stream_id)) as receipts:
            assert (await anext(receipts)).sequence == 0
        assert await anext(receipts, None) is None

    asyncio.run(read_receipts())
