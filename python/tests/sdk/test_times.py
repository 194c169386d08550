"""Times through the SDK and the command line, on 7 nodes, where a justification commits late."""

import asyncio
import base64
import csv
import json
import time
from datetime import date, datetime, timedelta, timezone

import duckdb
import pytest

import nuvale

from support import BINARY, LocalCluster, run_command

PAYLOADS = [[b"before"], [b"=1+1", b'\xfb\xef"\n'], [b"after"]]


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    """Returns the cluster, member 0's receipts, and the times around the middle group."""
    with LocalCluster(tmp_path_factory.mktemp("times"), node_count=7) as cluster:
        cluster.start_all_nodes()
        writer, other = (cluster.create_client(member_id).open_stream() for member_id in (0, 1))
        receipts, times = [], []
        for payloads in PAYLOADS:
            receipts += writer.append_many(payloads)
            other.append(b"of another member")
            time.sleep(0.6)
            times.append(datetime.now(timezone(timedelta(hours=2))))
            time.sleep(0.6)
            if len(times) == 1:
                cluster.change_configuration("--revoke", "member:3")
        yield cluster, receipts, {"since": times[0], "until": times[1]}


def run_in_range(ledger, key, *arguments, **options):
    cluster, _, times = ledger
    bounds = (f"--{name}={value.isoformat()}" for name, value in times.items())
    identity = "--cluster", cluster.directory, "--key", cluster.directory / key, "--timeout", 60
    return run_command(BINARY, *arguments, *bounds, *identity, **options)


def test_a_range_selects_leaves_and_receipts(ledger):
    cluster, _, times = ledger
    client = cluster.create_client()
    assert [leaf.payload for leaf in client.read(**times) if leaf.payload] == PAYLOADS[1]
    assert [receipt.payload for receipt in client.list_receipts(0, **times)] == PAYLOADS[1]
    assert len(list(client.read(count=2, **times))) == 2
    assert next(client.follow(since=times["until"])).payload == b"after"
    assert list(client.read(until=date(2020, 1, 1))) == []
    with pytest.raises(ValueError, match="time zone"):
        client.read(since=datetime(2020, 1, 1))

    async def list_payloads():
        reader = cluster.create_client(client_class=nuvale.AsyncClient).list_receipts(0, **times)
        return [receipt.payload async for receipt in reader]

    assert asyncio.run(list_payloads()) == PAYLOADS[1]


def test_a_later_receipt_precedes_every_later_append(ledger):
    cluster, originals, _ = ledger
    client = cluster.create_client()
    payloads = [receipt.payload for receipt in originals]
    for receipts in [
        list(client.list_receipts(0)),
        [client.get_receipt(0, sequence) for sequence in range(4)],
        client.open_stream(first_sequence=0).append_many(payloads),
    ]:
        assert receipts[0].recorded_at < originals[1].recorded_at
        assert originals[0].recorded_at < receipts[2].recorded_at < originals[3].recorded_at
        lines = [receipt.to_json() for receipt in receipts]
        assert nuvale.Cluster(cluster.cluster_file).verify_lines(lines) == 4


def test_verification_covers_and_shows_the_time(ledger):
    cluster, receipts, _ = ledger
    receipt = json.loads(receipts[1].to_json())
    verify = BINARY, "verify", "--show", "--cluster", cluster.cluster_file, "-"
    shown = run_command(*verify, input=json.dumps(receipt))
    assert f'recorded by {receipt["recorded_at"]}: "=1+1"' in shown
    backdated = json.dumps(receipt | {"recorded_at": "2020-01-01T00:00:00.000Z"})
    assert run_command(*verify, input=backdated, expected_code=1) == ""


@pytest.mark.parametrize("command", ["read", "list"])
def test_the_output_for_a_range_verifies(ledger, command):
    lines = run_in_range(ledger, "members/0.key", command).splitlines()
    payloads = filter(None, (json.loads(line).get("payload_base64") for line in lines))
    assert list(map(base64.b64decode, payloads)) == PAYLOADS[1]
    assert nuvale.Cluster(ledger[0].cluster_file).verify_lines(lines) == len(lines)


@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_an_export_loads_in_duckdb(ledger, tmp_path, file_format):
    path = tmp_path / f"export.{file_format}"
    path.write_text(run_in_range(ledger, "auditor.key", "export", "--format", file_format))
    columns = "member_id, from_base64(ltrim(payload_base64, '''')), year(recorded_at) > 2020"
    rows = duckdb.execute(f"select {columns} from '{path}' order by position").fetchall()
    assert rows == [
        *((0, payload, True) for payload in PAYLOADS[1]),
        (1, b"of another member", True),
    ]


def test_an_export_has_no_formula_and_only_what_the_key_may_see(ledger):
    text = run_in_range(ledger, "auditor.key", "export", "--format", "CSV", "--member", 0)
    rows = list(csv.reader(text.splitlines()))
    assert len(rows) == 3
    assert not any(cell[0] in "=+-@" for row in rows for cell in row)
    assert run_in_range(ledger, "members/0.key", "export", "--format", "csv") == text
    run_in_range(ledger, "members/1.key", "export", "--member", 0, expected_code=1)
