"""The gateway keeps the connection of a slow caller, although its TCP window stays closed."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from gateway_support import Gateway

ENTRY_COUNT = 30_000
# One per caller: the time that it takes for each receipt.
INTERVALS_S = [1, 2, 3, 5] * 2
# Reading this much at full speed makes the kernel enlarge the caller's receive buffer.
INITIAL_BYTES = 20 << 20


@pytest.mark.parametrize("slow_duration_s", [5, 80])
def test_a_caller_that_keeps_reading_gets_every_receipt(cluster, slow_duration_s):
    cluster.create_client().open_stream(0).append_many([bytes(200)] * ENTRY_COUNT)
    gateway = Gateway(cluster).start_process()

    def count_receipts(interval_s):
        with gateway.open_response("GET", "/streams/0/entries") as response:
            receipt_count = response.read(INITIAL_BYTES).count(b"\n")
            for _ in range(slow_duration_s // interval_s):
                receipt_count += response.readline().count(b"\n")
                time.sleep(interval_s)
            return receipt_count + response.read().count(b"\n")

    with ThreadPoolExecutor(len(INTERVALS_S)) as executor:
        assert set(executor.map(count_receipts, INTERVALS_S)) == {ENTRY_COUNT}


def test_a_stalled_reader_does_not_hold_the_text_of_a_page(cluster):
    reader_count = 16
    cluster.create_client().open_stream(0).append_many([b"entry"] * ENTRY_COUNT)
    gateway = Gateway(cluster).start_process()

    def read_resident_bytes():
        status = Path(f"/proc/{cluster.processes[gateway.name].pid}/status").read_text()
        return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) << 10

    page_text_bytes = len(gateway.send_request("GET", "/streams/0/entries?count=8192").body)
    initial_bytes = read_resident_bytes()
    with ExitStack() as responses:
        for _ in range(reader_count):
            responses.enter_context(gateway.open_response("GET", "/streams/0/entries")).readline()
        assert (read_resident_bytes() - initial_bytes) / reader_count < 0.75 * page_text_bytes
