"""A stateless worker: sends a queue's payments through their banks' gateways, until none is left.

It may be killed at any time, and several may take the same payment. Each payment is appended once.

Usage: python worker.py DATABASE TOKEN_FILE GATEWAY_URL...
"""

import sqlite3
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from pacs008 import parse_message

RETRY_DELAY_S = 0.1
TIMEOUT_S = 30
# The gateways are local, so the environment's proxy does not apply.
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call_gateway(
    url: str, token: str, body: bytes | None = None, key: str | None = None
) -> bytes:
    """Repeats the request until it succeeds, or is rejected with a 4xx status."""
    headers = {"Authorization": f"Bearer {token}"} | (
        {"Idempotency-Key": key} if key else {}
    )
    while True:
        try:
            with _opener.open(
                urllib.request.Request(url, body, headers), timeout=TIMEOUT_S
            ) as reply:
                return bytes(reply.read())
        except OSError as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                raise RuntimeError(error.read().decode()) from error
        time.sleep(RETRY_DELAY_S)


def send_payments(database_file: str, token_file: str, *gateway_urls: str) -> None:
    database, token = (
        sqlite3.connect(database_file, TIMEOUT_S),
        Path(token_file).read_text().strip(),
    )
    query = "SELECT message_id, message FROM outbox WHERE receipt IS NULL ORDER BY random() LIMIT 1"
    while rows := database.execute(query).fetchall():
        [(message_id, message)] = rows
        payment = parse_message(message)
        path = f"/v1/entries?to={payment.creditor_id}&reference={payment.uetr}"
        receipt = call_gateway(
            gateway_urls[payment.debtor_id] + path, token, message, message_id
        )
        # After a crash here, the next worker sends the payment again, and gets the same position.
        with database:
            database.execute(
                "UPDATE outbox SET receipt = ? WHERE message_id = ?",
                (receipt, message_id),
            )


if __name__ == "__main__":
    send_payments(*sys.argv[1:])
