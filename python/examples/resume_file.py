"""A bank appends a file of instructions and resumes after a crash without a duplicate.

Instruction `i` gets sequence number `i` of a stream that holds only this file. The bank's only
state is the file of receipts. It may have lost any number of its last lines, because an
instruction that is already committed gets its original position when it is appended again.
"""

import argparse
import itertools
import os
import signal
from pathlib import Path
from typing import BinaryIO

from line_input import read_entries

import nuvale

BATCH_SIZE = 10_000


def recover_receipts(receipts: BinaryIO) -> int:
    """Truncates `receipts` at its first incomplete line, and returns the remaining line count."""
    receipts.seek(0)
    line_count = byte_count = 0
    for line in receipts:
        # After a power loss, a page that was not written can read as NUL bytes.
        if not line.endswith(b"\n") or b"\0" in line:
            break
        line_count += 1
        byte_count += len(line)
    receipts.truncate(byte_count)
    return line_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("key_file")
    parser.add_argument("stream_id", type=int)
    parser.add_argument("instructions_file", type=Path)
    parser.add_argument("receipts_file", type=Path)
    parser.add_argument("--crash-at", type=int, metavar="SEQUENCE", help="die before saving it")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    client = nuvale.Client(nuvale.Cluster(arguments.cluster_file), arguments.key_file)
    with (
        arguments.instructions_file.open("rb") as instructions,
        arguments.receipts_file.open("a+b") as receipts,
    ):
        saved_count = recover_receipts(receipts)
        print(f"starting at sequence {saved_count}", flush=True)
        writer = client.open_stream(arguments.stream_id, first_sequence=saved_count)
        remaining = itertools.islice(read_entries(instructions), saved_count, None)
        while batch := list(itertools.islice(remaining, BATCH_SIZE)):
            committed = writer.append_many(batch)
            if any(receipt.sequence == arguments.crash_at for receipt in committed):
                os.kill(os.getpid(), signal.SIGKILL)
            nuvale.write_receipts(committed, receipts)
            receipts.flush()
    print("every instruction has a receipt")


if __name__ == "__main__":
    main()
