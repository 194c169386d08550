"""The example of a business day."""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path

from support import BINARY, REPOSITORY, LocalCluster, run_command


def test_killed_workers_pay_once_and_each_bank_confirms_its_position(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    script, output_directory = REPOSITORY / "examples/settlement_day/run_day.py", tmp_path / "day"
    output = run_command(
        sys.executable, "-B", script, "--binary", BINARY, cluster.directory, output_directory
    )
    assert "settled 400 entries for 400 of 400 payments" in output
    assert output.count("confirms its net position") == 3
    with closing(sqlite3.connect(output_directory / "day.db")) as database:
        assert database.execute("SELECT sum(cents) FROM net_positions").fetchall() == [(0,)]
        [(uetr, creditor_id)] = database.execute("SELECT uetr, creditor_id FROM settled LIMIT 1")
    [receipt] = cluster.create_client(creditor_id).find_by_reference(uetr)
    assert f"<UETR>{uetr}</UETR>".encode() in receipt.payload
