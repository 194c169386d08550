"""Exports that resume and follow, through the SDK, the command line and the gateway."""

import asyncio
import base64
import json
import random
import re
import signal
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

import duckdb
import pytest

import nuvale

from gateway_support import Gateway
from support import BINARY, REPOSITORY, TIMEOUT_S, run_command


def list_entries(pages):
    return [(entry.position, entry.payload) for page in pages for entry in page]


def parse_rows(lines):
    rows = map(json.loads, lines)
    return [(row["position"], base64.b64decode(row["payload_base64"])) for row in rows]


def build_command(cluster, *arguments):
    identity = "--cluster", cluster.directory, "--key", cluster.get_key_file(), "--timeout", "60s"
    return [BINARY, *arguments, *identity]


def test_an_export_of_many_uneven_pages_resumes_at_any_position(cluster):
    generator = random.Random(1)
    writers = [cluster.create_client(member_id).open_stream() for member_id in (0, 1)]
    receipts = []
    for length, count in [(10, 20_000), (60_000, 150), (900, 9_000), (30_000, 200), (1, 9_000)]:
        for writer in writers:
            receipts += writer.append_many(generator.randbytes(length) for _ in range(count))
    everything = [(receipt.position, receipt.payload) for receipt in receipts]
    own = [(it.position, it.payload) for it in receipts if it.member_id == 0]
    client = cluster.create_client()
    auditor = nuvale.Client(nuvale.Cluster(cluster.cluster_file), cluster.directory / "auditor.key")
    assert list_entries(auditor.export()) == everything
    assert list_entries(auditor.export(len(everything) - 7)) == everything[-7:]
    assert list_entries(client.export()) == own
    assert [(it.position, it.payload) for it in client.read() if it.kind == "entry"] == own

    start = own[20_100][0]
    assert list_entries(auditor.export(start, member_id=0)) == own[20_100:]
    output = run_command(*build_command(cluster, "export", "--from", start))
    assert parse_rows(output.splitlines()) == own[20_100:]
    gateway = Gateway(cluster).start_process()
    response = gateway.send_request("GET", f"/export?from={start}")
    assert parse_rows(response.body.splitlines()) == own[20_100:]
    assert gateway.send_request("GET", "/export?member_id=1&follow=true").status == 403
    with pytest.raises(nuvale.RefusedError, match="only a member and the auditors"):
        next(client.export(member_id=1))


def test_a_csv_export_that_is_resumed_into_its_file_has_one_header(cluster, tmp_path):
    path, writer = tmp_path / "day.csv", cluster.create_client().open_stream()
    command = list(map(str, build_command(cluster, "export", "--format", "csv")))
    for start in [0, 3]:
        writer.append_many([b"payment"] * 3)
        with path.open("a") as file:
            subprocess.run(
                [*command, f"--from={start}"], stdout=file, check=True, timeout=TIMEOUT_S
            )
    assert path.read_text() == run_command(*command)
    assert duckdb.execute(f"select count(*), max(position) from '{path}'").fetchall() == [(6, 5)]
    assert run_command(*command, "--from=3").startswith("position,")


def test_the_documented_queries_load_rows_that_differ_from_the_sample(
    cluster, tmp_path, monkeypatch
):
    sample_count, reference = 21_000, str(uuid.UUID(int=2**128 - 1)).upper()
    cluster.create_client().open_stream().append_many([base64.b64decode("1234")] * sample_count)
    for value, count in [(reference, sample_count), ("INV-2027-1", 1)]:
        command = build_command(cluster, "append", "--to=1", "--reference", value, "--lines=-")
        run_command(*command, input="payment\n" * count)
    monkeypatch.chdir(tmp_path)
    manual = (REPOSITORY / "docs/integrate/time.md").read_text()
    queries = re.search(r"```sql\n(create table.*?);\nselect decode", manual, re.DOTALL)[1]
    for start in [0, sample_count]:
        for name in ["csv", "jsonl"]:
            command = build_command(cluster, "export", "--format", name, "--from", start)
            (tmp_path / f"day.{name}").write_text(run_command(*command))
        database = duckdb.connect().execute(queries)
        query = "select envelope.reference, count(*) from from_json group by all"
        expected = {reference: sample_count, "INV-2027-1": 1} | (
            {} if start else {None: sample_count}
        )
        assert dict(database.execute(query).fetchall()) == expected
        columns = "select position, recorded_at::varchar, stream_id, payload_base64"
        assert not database.execute(
            f"{columns} from from_json except {columns} from from_csv"
        ).fetchall()


def test_followers_get_the_entries_of_new_streams_and_end_when_the_range_is_complete(cluster):
    client, other_writer = cluster.create_client(), cluster.create_client(1).open_stream()
    gateway = Gateway(cluster).start_process()
    writers = {0: client.open_stream(0)}
    start = writers[0].append(b"skipped").position + 1
    receipts, sent_at = [writers[0].append(b"0")], datetime.now(timezone.utc)
    until = sent_at.replace(microsecond=0) + timedelta(seconds=8)
    bound = until.isoformat().replace("+00:00", "Z")

    async def follow_with_asyncio():
        async_client = cluster.create_client(client_class=nuvale.AsyncClient)
        return [page async for page in async_client.export(start, until=until, follow=True)]

    def follow_with_command(name):
        command = build_command(cluster, name, "--follow", "--from", start, "--until", bound)
        return [line for line in run_command(*command).splitlines() if "payload_base64" in line]

    path = f"/export?follow=true&from={start}&until={bound}"
    followers = [
        lambda: list_entries(client.export(start, until=until, follow=True)),
        lambda: list_entries(asyncio.run(follow_with_asyncio())),
        lambda: [
            (it.position, it.payload) for it in client.follow(start, until=until) if it.payload
        ],
        lambda: parse_rows(follow_with_command("export")),
        lambda: parse_rows(follow_with_command("read")),
        lambda: parse_rows(gateway.send_request("GET", path).body.splitlines()),
    ]
    with ThreadPoolExecutor(len(followers)) as pool:
        results = [pool.submit(it) for it in followers]
        while sent_at < until + timedelta(seconds=1):
            sent_at = datetime.now(timezone.utc)
            stream_id = len(receipts) % (1 + len(receipts).bit_length())
            if stream_id not in writers:
                writers[stream_id] = client.open_stream(stream_id)
            receipts.append(writers[stream_id].append(b"%d" % len(receipts)))
            other_writer.append(b"of another member")
    times = client.get_block_times([receipt.position for receipt in receipts])
    expected = [
        (it.position, it.payload) for it, time in zip(receipts, times, strict=True) if time < until
    ]
    assert 0 < len(expected) < len(receipts)
    assert [result.result() for result in results] == [expected] * len(followers)
    dated = [entry.block_time for page in client.export(start) for entry in page]
    assert dated == times


def test_a_following_export_prints_each_entry_at_once_and_exits_0_on_sigterm(cluster):
    writer = cluster.create_client().open_stream()
    command = list(map(str, build_command(cluster, "export", "--follow")))
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            for payload in [b"first", b"second"]:
                position = writer.append(payload).position
                assert parse_rows([process.stdout.readline()]) == [(position, payload)]
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == 0
