"""Appends, reads and verifies many entries in bounded memory.

python bulk_transfer.py append CLUSTER_FILE KEY_FILE < LINES > RECEIPTS
python bulk_transfer.py read CLUSTER_FILE KEY_FILE FROM_POSITION COUNT > LINES
python bulk_transfer.py verify CLUSTER_FILE < RECEIPTS
"""

import sys
from itertools import islice
from typing import BinaryIO

from line_input import read_entries

import nuvale

BUFFER_BYTES = 1 << 20
BATCH_SIZE = 8192


def append_lines(client: nuvale.Client, lines: BinaryIO, output: BinaryIO) -> None:
    writer = client.open_stream(0)
    entries = read_entries(lines)
    while batch := list(islice(entries, BATCH_SIZE)):
        try:
            receipts = writer.append_many(batch)
        except nuvale.IncompleteAppendError as error:
            receipts = [it for it in error.outcomes if isinstance(it, nuvale.Receipt)]
            nuvale.write_receipts(receipts, output)
            raise
        nuvale.write_receipts(receipts, output)


def print_payloads(client: nuvale.Client, from_position: int, count: int, output: BinaryIO) -> None:
    for leaf in client.read(from_position, count, min_size=from_position + count):
        if payload := leaf.payload:
            output.write(payload + b"\n")


def main(lines: BinaryIO, output: BinaryIO) -> None:
    match sys.argv[1:]:
        case ["append", cluster_file, key_file]:
            append_lines(nuvale.Client(nuvale.Cluster(cluster_file), key_file), lines, output)
        case ["read", cluster_file, key_file, from_position, count]:
            client = nuvale.Client(nuvale.Cluster(cluster_file), key_file)
            print_payloads(client, int(from_position), int(count), output)
        case ["verify", cluster_file]:
            output.write(b"%d\n" % nuvale.Cluster(cluster_file).verify_lines(lines))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    with (
        open(sys.stdin.fileno(), "rb", BUFFER_BYTES, closefd=False) as stdin,
        open(sys.stdout.fileno(), "wb", BUFFER_BYTES, closefd=False) as stdout,
    ):
        main(stdin, stdout)
