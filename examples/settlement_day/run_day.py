"""One business day of three banks, on a running ledger. It needs only Python's standard library.

Workers that get killed send pacs.008 messages. A settlement engine nets them into SQLite at a cutoff.
Each bank then checks its net position against a statement that it has verified offline.

    nuvale dev --cluster-dir ledger &
    python examples/settlement_day/run_day.py ledger day
"""

import argparse
import base64
import json
import random
import socket
import sqlite3
import subprocess
import sys
import time
import uuid
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from pathlib import Path

from pacs008 import BICS, Payment, format_message, parse_message
from worker import TIMEOUT_S, call_gateway

WORKER_COUNT = 4
KILL_INTERVAL_S = 0.1
SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE outbox (message_id TEXT PRIMARY KEY, message BLOB NOT NULL, receipt BLOB);
CREATE TABLE settled (position INTEGER PRIMARY KEY, uetr TEXT, debtor_id, creditor_id, amount_cents);
CREATE VIEW net_positions AS SELECT member_id, sum(cents) AS cents FROM (
    SELECT creditor_id AS member_id, amount_cents AS cents FROM settled
    UNION ALL SELECT debtor_id, -amount_cents FROM settled
) GROUP BY member_id;
"""


class Day(ExitStack):
    """Leaving the context stops the gateways."""

    def __init__(self, binary: str, ledger: Path, output_directory: Path) -> None:
        super().__init__()
        output_directory.mkdir(parents=True)
        self.binary, self.ledger, self.output_directory = (
            binary,
            ledger,
            output_directory,
        )
        self.token_file, self.database_file = (
            output_directory / "token",
            output_directory / "day.db",
        )
        self.database = self.enter_context(
            closing(sqlite3.connect(self.database_file, TIMEOUT_S))
        )
        self.database.executescript(SCHEMA)

    def start_gateway(self, key_name: str) -> str:
        """Returns its URL. A real bank has a token of its own."""
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        command = [
            self.binary,
            "gateway",
            f"--cluster={self.ledger}",
            f"--listen={address}",
        ]
        command += [
            f"--key={self.ledger / key_name}",
            f"--token-file={self.token_file}",
        ]
        with (self.output_directory / "gateways.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.enter_context(process)
        self.callback(process.terminate)
        if not process.stdout or process.stdout.readline() != b"ready\n":
            sys.exit(f"the gateway for {key_name} did not start: see {log.name}")
        return f"http://{address}"

    def fetch_body(self, url: str) -> bytes:
        return call_gateway(url, self.token_file.read_text().strip())

    def close_time(self, gateway_url: str) -> str:
        """Returns the present time as a cutoff: no later entry gets an earlier time."""
        now = f"{datetime.now(UTC):%FT%T.%fZ}"
        return str(
            json.loads(self.fetch_body(f"{gateway_url}/v1/cutoff?time={now}"))["cutoff"]
        )

    def queue_payments(self, payment_count: int) -> None:
        with self.database:
            for _ in range(payment_count):
                debtor_id, creditor_id = random.sample(range(len(BICS)), 2)
                payment = Payment(
                    str(uuid.uuid4()),
                    debtor_id,
                    creditor_id,
                    random.randrange(1, 10**7),
                )
                message_id = uuid.uuid4().hex
                row = message_id, format_message(payment, message_id)
                self.database.execute("INSERT INTO outbox VALUES (?, ?, NULL)", row)

    def run_workers(self, gateway_urls: list[str], kill_count: int) -> None:
        script = Path(__file__).with_name("worker.py")
        command = [
            sys.executable,
            script,
            self.database_file,
            self.token_file,
            *gateway_urls,
        ]
        workers = [subprocess.Popen(command) for _ in range(WORKER_COUNT)]
        for index in range(kill_count):
            time.sleep(KILL_INTERVAL_S)
            workers[index % WORKER_COUNT].kill()
            workers[index % WORKER_COUNT].wait()
            workers[index % WORKER_COUNT] = subprocess.Popen(command)
        if {worker.wait() for worker in workers} != {0}:
            sys.exit("a worker has failed")

    def settle_payments(self, engine_url: str, times: str) -> dict[int, int]:
        """The engine reads everything with an auditor's key. Returns each bank's net position."""
        with self.database:
            for line in self.fetch_body(f"{engine_url}/v1/export?{times}").splitlines():
                entry = json.loads(line)
                payment = parse_message(base64.b64decode(entry["payload_base64"]))
                parties = entry["member_id"], entry["envelope"]["recipients"]
                if parties != (payment.debtor_id, [payment.creditor_id]):
                    sys.exit(
                        f"the payment at position {entry['position']} names other banks"
                    )
                self.database.execute(
                    "INSERT INTO settled VALUES (?, ?, ?, ?, ?)",
                    (entry["position"], *payment),
                )
        return dict(self.database.execute("SELECT member_id, cents FROM net_positions"))

    def compute_position(self, member_id: int, gateway_url: str, times: str) -> int:
        """A bank's own view, from its statement alone."""
        path = self.output_directory / f"statement-{member_id}.jsonl"
        path.write_bytes(self.fetch_body(f"{gateway_url}/v1/statement?{times}"))
        subprocess.run(
            [self.binary, "verify", f"--cluster={self.ledger}", path], check=True
        )
        header, *receipts = map(json.loads, path.read_bytes().splitlines())
        messages = (base64.b64decode(receipt["payload_base64"]) for receipt in receipts)
        amounts = [parse_message(message).amount_cents for message in messages]
        sent_count = header["statement"]["sent_count"]
        return sum(amounts[sent_count:]) - sum(amounts[:sent_count])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "ledger", type=Path, help="the directory of `nuvale dev`, with no other writer"
    )
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--binary", default="nuvale")
    parser.add_argument("--payments", type=int, default=400)
    parser.add_argument("--kills", type=int, default=20)
    arguments = parser.parse_args()
    with Day(arguments.binary, arguments.ledger, arguments.output_directory) as day:
        bank_urls = [
            day.start_gateway(f"members/{index}.key") for index in range(len(BICS))
        ]
        engine_url = day.start_gateway("auditor.key")
        since = day.close_time(engine_url)
        day.queue_payments(arguments.payments)
        day.run_workers(bank_urls, arguments.kills)
        times = f"since={since}&until={day.close_time(engine_url)}"
        net_positions = day.settle_payments(engine_url, times)
        [counts] = day.database.execute(
            "SELECT count(*), count(DISTINCT uetr) FROM settled"
        )
        print(
            f"settled {counts[0]} entries for {counts[1]} of {arguments.payments} payments",
            flush=True,
        )
        if counts != (arguments.payments, arguments.payments):
            sys.exit("a payment is missing, or was appended twice")
        for member_id, gateway_url in enumerate(bank_urls):
            position_cents = day.compute_position(member_id, gateway_url, times)
            if position_cents != net_positions.get(member_id, 0):
                sys.exit(
                    f"the engine's position for {BICS[member_id]} differs from its statement"
                )
            print(
                f"{BICS[member_id]} confirms its net position of EUR {position_cents / 100:,.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
