"""Signals, the GIL, fork and exit."""

import json
import signal
import sys
import threading

import pytest

from support import TIMEOUT_S, run_command

PREAMBLE = """
import asyncio, os, signal, sys, threading, nuvale
cluster = nuvale.Cluster(sys.argv[1])
client = nuvale.Client(cluster, sys.argv[2], timeout=600)
"""


def run_script(cluster, script, **options):
    arguments = [PREAMBLE + script, cluster.cluster_file, cluster.get_key_file()]
    return run_command(sys.executable, "-c", *arguments, cwd=cluster.directory, **options)


def test_waiting_thread_releases_the_gil(client, stream_id):
    writer = client.open_stream(stream_id)
    follower = client.follow(writer.append(b"old").position + 1, count=1)
    leaves = []
    thread = threading.Thread(target=lambda: leaves.extend(follower), daemon=True)
    thread.start()
    thread.join(0.2)
    writer.append(b"new")
    thread.join(TIMEOUT_S)
    assert [leaf.payload for leaf in leaves] == [b"new"]


@pytest.mark.parametrize(
    "statement",
    [
        "client.open_stream()",
        "next(client.follow())",
        "asyncio.run(nuvale.AsyncClient(cluster, sys.argv[2], timeout=600).open_stream())",
    ],
)
def test_sigint_interrupts_a_wait(stopped_cluster, statement):
    script = f"""
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
{statement}
"""
    run_script(stopped_cluster, script, expected_code=-signal.SIGINT)


def test_interpreter_exits_while_a_thread_waits(stopped_cluster):
    script = """
thread = threading.Thread(target=client.open_stream, daemon=True)
thread.start()
thread.join(0.2)
print(thread.is_alive())
"""
    assert run_script(stopped_cluster, script) == "True\n"


def test_forked_child_needs_its_own_client(shared_cluster, stream_id):
    script = f"""
writer = client.open_stream({stream_id})
cluster.verify_receipt(writer.append(b"parent").to_json())
if os.fork() == 0:
    try:
        writer.append(b"inherited")
    except RuntimeError as error:
        print(error)
    cluster = nuvale.Cluster(sys.argv[1])
    receipt = nuvale.Client(cluster, sys.argv[2]).open_stream({stream_id}).append(b"child")
    print(cluster.verify_receipt(receipt.to_json()).sequence)
else:
    os.wait()
"""
    message, sequence = run_script(shared_cluster, script).splitlines()
    assert "after fork()" in message
    assert sequence == "1"


def test_forked_workers_append_equal_payloads_as_distinct_entries(shared_cluster, stream_id):
    script = f"""
import multiprocessing
context = multiprocessing.get_context("fork")
client.open_stream({stream_id})
barrier, receipts = context.Barrier(4), context.SimpleQueue()

def append_payment():
    writer = nuvale.Client(nuvale.Cluster(sys.argv[1]), sys.argv[2]).open_stream({stream_id})
    barrier.wait()
    receipts.put(writer.append(b"pay 1 EUR").to_json())

for _ in range(4):
    context.Process(target=append_payment).start()
print(*(receipts.get() for _ in range(4)), sep="\\n")
"""
    receipts = [json.loads(line) for line in run_script(shared_cluster, script).splitlines()]
    assert sorted(receipt["sequence"] for receipt in receipts) == [0, 1, 2, 3]
    assert len({receipt["salt"] for receipt in receipts}) == 4


def test_forked_child_refuses_an_inherited_wait_and_keeps_receipts(shared_cluster, stream_id):
    script = f"""
receipt = client.open_stream({stream_id}).append(b"parent")
async_client = nuvale.AsyncClient(cluster, sys.argv[2], timeout=600)
writer = asyncio.run(async_client.open_stream({stream_id}))
operation = writer._writer.append(b"in flight", [], None)
if os.fork() == 0:
    signal.alarm(20)
    for use_object in (operation.wait, client.read):
        try:
            use_object()
        except RuntimeError as error:
            print("after fork()" in str(error))
    del operation, writer, async_client, client, cluster
    print(nuvale.Cluster(sys.argv[1]).verify_receipt(receipt.to_json()).sequence)
else:
    os.wait()
    print(operation.wait().sequence)
"""
    assert run_script(shared_cluster, script).split() == ["True", "True", "0", "1"]


def test_workers_that_are_forked_during_the_first_requests_finish(shared_cluster, stream_id):
    shared_cluster.create_client().open_stream(stream_id).append(b"entry")
    script = """
import time

def read_entries(count):
    for _ in range(count):
        list(nuvale.Client(nuvale.Cluster(sys.argv[1]), sys.argv[2], timeout=600).read(0, 1))

threading.Thread(target=read_entries, args=(30,)).start()
for _ in range(20):
    time.sleep(0.002)
    if os.fork() == 0:
        signal.alarm(50)
        read_entries(1)
        os._exit(0)
print([os.wait()[1] for _ in range(20)])
"""
    for _ in range(15):
        assert json.loads(run_script(shared_cluster, script)) == [0] * 20
