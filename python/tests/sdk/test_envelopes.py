"""Recipients, idempotency keys, references and statements, through Python and the command line."""

import asyncio
import base64
import io
import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from itertools import islice
from typing import Any

import pytest

import nuvale

from support import BINARY, LocalCluster, run_command


def get_time() -> datetime:
    return datetime.now(timezone.utc)


def create_label() -> str:
    return str(uuid.uuid4())


def create_auditor(cluster: LocalCluster) -> nuvale.Client:
    return nuvale.Client(nuvale.Cluster(cluster.cluster_file), cluster.directory / "auditor.key")


def run_as_member(cluster: LocalCluster, member_id: int, *arguments: object, **options: Any) -> str:
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(member_id)]
    return run_command(BINARY, *arguments, *identity, **options)


def verify_text(cluster: LocalCluster, text: str, **options: Any) -> str:
    arguments = ["verify", "--require-complete", "--cluster", cluster.cluster_file, "-"]
    return run_command(BINARY, *arguments, input=text, **options)


def list_payloads(receipts: Any) -> list[bytes]:
    return [receipt.payload for receipt in receipts]


def parse_payloads(text: str) -> list[bytes]:
    return [base64.b64decode(json.loads(line)["payload_base64"]) for line in text.splitlines()]


def test_only_the_sender_the_recipients_and_auditors_see_an_entry(shared_cluster, stream_id):
    clients, reference = list(map(shared_cluster.create_client, range(4))), create_label()
    writer = clients[0].open_stream(stream_id)
    sent = writer.append(b"payment", to=[2, 1], reference=reference)
    status = clients[1].append_once(b"status", create_label(), to=[0], reference=reference)
    assert (sent.payload, sent.recipients, sent.reference) == (b"payment", [1, 2], reference)

    auditor = create_auditor(shared_cluster)
    found = [list_payloads(it.find_by_reference(reference)) for it in [*clients, auditor]]
    both = [b"payment", b"status"]
    assert found == [both, both, [b"payment"], [], both]
    inboxes = [list_payloads(it.read_inbox(sent.position)) for it in clients]
    assert inboxes == [[b"status"], [b"payment"], [b"payment"], []]
    assert list_payloads(auditor.read_inbox(sent.position, member_id=2)) == [b"payment"]
    assert [leaf.payload for leaf in clients[3].read(sent.position, 1)] == [None]
    [leaf] = auditor.read(status.position, 1)
    assert (leaf.payload, leaf.recipients, leaf.reference) == (b"status", [0], reference)
    with pytest.raises(nuvale.RefusedError):
        next(clients[3].read_inbox(member_id=1))
    with pytest.raises(nuvale.RefusedError):
        clients[3].read_statement(until=get_time(), member_id=1)
    [[exported]] = auditor.export(from_position=status.position)
    assert (exported.payload, exported.recipients) == (b"status", [0])


@pytest.mark.parametrize(
    "options",
    [{"to": [9]}, {"to": range(5)}, {"reference": "r" * 256}, {"reference": ""}],
)
def test_an_invalid_envelope_appends_nothing(client, stream_id, options):
    writer = client.open_stream(stream_id, first_sequence=0)
    for append in [writer.append, lambda it, **options: client.append_once(it, "key", **options)]:
        with pytest.raises(nuvale.RejectedError) as failure:
            append(b"payment", **options)
        assert failure.value.reason == "invalid_envelope"
    with pytest.raises(nuvale.RejectedError, match="an earlier entry"):
        writer.append(b"would take the rejected entry's number")
    assert client.get_next_sequence(stream_id) == 0


def test_a_payload_with_the_marker_is_stored_exactly_and_reaches_no_inbox(
    shared_cluster, client, stream_id
):
    marker = b"\xffNVE" + bytes.fromhex(nuvale.Cluster(shared_cluster.cluster_file).ledger_id)[:12]
    forged = marker + b"\x01\x01\0\0\0\0\0payment"
    receipt = client.open_stream(stream_id).append(forged)
    assert (receipt.payload, receipt.recipients) == (forged, [])
    assert list(shared_cluster.create_client(1).read_inbox(receipt.position)) == []


def test_workers_append_each_key_once(shared_cluster):
    prefix = create_label()

    def append_all(step: int) -> dict[int, nuvale.Receipt]:
        worker, indexes = shared_cluster.create_client(), [it * step % 31 for it in range(31)]
        return {it: worker.append_once(b"%d" % it, f"{prefix}/{it}", to=[1]) for it in indexes}

    with ThreadPoolExecutor() as pool:
        results = list(pool.map(append_all, [1, 1, 2, 3]))
    for index in range(31):
        assert len({result[index].position for result in results}) == 1
        assert sorted(result[index].is_repeat for result in results) == [False, True, True, True]
    first_position = min(receipt.position for receipt in results[0].values())
    assert len(list(shared_cluster.create_client(1).read_inbox(first_position))) == 31
    # Keys are scoped by member.
    assert not shared_cluster.create_client(1).append_once(b"other", f"{prefix}/0").is_repeat
    with pytest.raises(
        nuvale.RejectedError, match=f"position {results[0][0].position},"
    ) as failure:
        shared_cluster.create_client().append_once(b"other", f"{prefix}/0", to=[1])
    assert failure.value.reason == "key_conflict"


def test_an_asyncio_follower_gets_a_bulk_append(shared_cluster):
    async def run() -> None:
        sender, recipient = (shared_cluster.create_client(it, nuvale.AsyncClient) for it in (0, 3))
        entries = [nuvale.KeyedEntry(b"%d" % it, create_label(), [3]) for it in range(3000)]
        follower = recipient.follow_inbox(since=get_time())
        first = asyncio.ensure_future(anext(follower))
        receipts = await sender.append_many_once(entries)
        received = [await first] + [await anext(follower) for _ in entries[1:]]
        assert [it.position for it in received] == [it.position for it in receipts]
        repeats = await sender.append_many_once(entries[::-2])
        assert [(it.position, it.is_repeat) for it in repeats] == [
            (it.position, True) for it in receipts[::-2]
        ]

    asyncio.run(run())


def test_a_follower_ends_with_exactly_the_entries_before_until(shared_cluster, client, stream_id):
    writer, recipient = client.open_stream(stream_id), shared_cluster.create_client(2)
    start, until = writer.append(b"first", to=[2]).position, get_time() + timedelta(seconds=3)
    command = ["inbox", "--follow", "--from", start, "--until", until.isoformat()]
    with ThreadPoolExecutor() as pool:
        from_sdk = pool.submit(list_payloads, recipient.follow_inbox(start, until=until))
        from_command = pool.submit(run_as_member, shared_cluster, 2, *command)
        while not (from_sdk.done() and from_command.done()):
            writer.append(create_label().encode(), to=[2])
            time.sleep(0.01)
    writer.append(b"late", to=[2])
    expected = list_payloads(recipient.read_inbox(start, until=until))
    assert expected[0] == b"first"
    assert b"late" not in expected
    assert from_sdk.result() == parse_payloads(from_command.result()) == expected


def test_commands_append_once_and_find(shared_cluster, tmp_path):
    key, reference = create_label(), f'{{{create_label()} "é'
    append = [
        "append",
        "--to",
        "1,2",
        "--idempotency-key",
        key,
        "--reference",
        reference,
        "--lines",
        "-",
    ]
    first = run_as_member(shared_cluster, 0, *append, input="a\nb\n")
    position = json.loads(first.splitlines()[0])["position"]
    expected_error = (
        f"2 entries were already committed, the first of them entry 1 at position {position}"
    )
    second = run_as_member(
        shared_cluster, 0, *append, input="a\nb\nc\n", expected_error=expected_error
    )
    assert parse_payloads(second) == [b"a", b"b", b"c"]
    run_as_member(
        shared_cluster,
        0,
        *append,
        input="x\n",
        expected_code=1,
        expected_error=f"position {position},",
    )
    for arguments in [
        ("inbox", "--from", position),
        ("inbox", "--from", position, "--follow", "--count", 3),
        ("find", reference),
    ]:
        received = run_as_member(shared_cluster, 2, *arguments)
        assert parse_payloads(received) == [b"a", b"b", b"c"]
    verify_text(
        shared_cluster,
        "".join(json.dumps(json.loads(it), indent=1) + "\n" for it in received.splitlines()),
    )
    run_as_member(shared_cluster, 3, "find", reference, expected_code=1, expected_error="no entry")

    refused_key = tmp_path / "unregistered.key"
    run_command(BINARY, "keygen", "member", "--id", 9, "--key", refused_key)
    identity = ["--cluster", shared_cluster.cluster_file, "--key", refused_key]
    run_command(BINARY, "find", reference, *identity, expected_code=3, expected_error="registered")

    records = [
        {"idempotency_key": create_label(), "recipients": [it], "payload_base64": "YQ=="}
        for it in (3, 9)
    ]
    path = tmp_path / "records.jsonl"
    path.write_text("\r\n".join(map(json.dumps, records)), "utf-8-sig")
    run_as_member(
        shared_cluster,
        0,
        "append",
        "--records",
        path,
        expected_code=1,
        expected_error="recipient 9",
    )
    assert run_as_member(shared_cluster, 3, "inbox", "--from", position) == ""
    path.write_text(json.dumps(records[0]))
    run_as_member(shared_cluster, 0, "append", "--records", path)
    assert parse_payloads(run_as_member(shared_cluster, 3, "inbox", "--from", position)) == [b"a"]


def test_a_key_without_space_for_a_suffix_appends_no_piped_line(shared_cluster):
    reference = create_label()
    append = ["append", "--reference", reference, "--lines", "-", "--idempotency-key"]
    failure = {"expected_code": 2, "expected_error": "nothing was appended"}
    assert run_as_member(shared_cluster, 0, *append, "k" * 255, input="a\nb\n", **failure) == ""
    run_as_member(shared_cluster, 0, *append, reference.ljust(234, "k"), input="c\nd\n")
    assert parse_payloads(run_as_member(shared_cluster, 0, "find", reference)) == [b"c", b"d"]


def test_a_received_receipt_has_the_time_of_its_entry(shared_cluster, stream_id):
    sender, recipient = map(shared_cluster.create_client, (2, 3))
    writer, reference, originals = sender.open_stream(stream_id), create_label(), []
    since = sender.prove_cutoff(get_time()).time
    # A page has at most 32 certificates, which are at least 250 ms apart.
    for _ in range(35):
        originals.append(writer.append(b"payment", to=[3], reference=reference))
        time.sleep(0.3)
    until, start = sender.prove_cutoff(get_time()).time, originals[0].position
    for receipts in [
        recipient.read_inbox(start),
        islice(recipient.follow_inbox(start), len(originals)),
        recipient.find_by_reference(reference),
        recipient.read_statement(since=since, until=until)[1],
        sender.read_statement(since=since, until=until)[1],
    ]:
        for receipt, original in zip(receipts, originals, strict=True):
            assert receipt.position == original.position
            assert receipt.recorded_at <= original.recorded_at + timedelta(seconds=1)


def test_the_statements_of_a_file_are_of_one_member_and_disjoint(shared_cluster, stream_id):
    client = shared_cluster.create_client(2)
    writer, times = client.open_stream(stream_id), [client.prove_cutoff(get_time()).time]
    for _ in range(3):
        writer.append(b"payment", to=[1])
        times.append(client.prove_cutoff(get_time()).time)

    def read_text(start: int, end: int, member_id: int = 1) -> str:
        bounds = f"--since={times[start].isoformat()}", f"--until={times[end].isoformat()}"
        return run_as_member(shared_cluster, member_id, "statement", *bounds)

    first, second, third = (read_text(start, start + 1) for start in range(3))
    cluster = nuvale.Cluster(shared_cluster.cluster_file)
    assert cluster.verify_lines((third + first + second).splitlines()).statement_count == 3
    verify_text(shared_cluster, first + second + third)
    verify_text(shared_cluster, first + third, expected_code=1, expected_error="1 gaps")
    receipt = first.splitlines()[1]
    assert cluster.verify_lines([receipt.strip()]).statement_count == 0
    for text, message in [
        (first + first, "overlaps"),
        (read_text(0, 3) + second, "overlaps"),
        (second + third + read_text(0, 2), "overlaps"),
        (first + read_text(1, 2, member_id=2), "of member 2"),
        (receipt, "lacks its first line"),
    ]:
        verify_text(shared_cluster, text, expected_code=1, expected_error=message)
        with pytest.raises(nuvale.VerificationError, match=message):
            cluster.verify_lines(text.splitlines())


def test_no_output_has_the_display_controls_of_a_reference(shared_cluster):
    reference = f"a\x9b2K\x85\u2028\u202e{create_label()}"
    receipt = shared_cluster.create_client(0).append_once(b"a", reference, reference=reference)
    found = run_as_member(shared_cluster, 0, "find", reference)
    exported = run_as_member(shared_cluster, 0, "export", "--from", receipt.position)
    for text in found, exported, receipt.to_json():
        assert text.isascii()
        assert json.loads(text)["envelope"]["reference"] == reference
    options = "--show", "--cluster", shared_cluster.cluster_file, "-"
    assert run_command(BINARY, "verify", *options, input=found).isascii()
    arguments = "find", reference.upper()
    run_as_member(shared_cluster, 0, *arguments, expected_code=1, expected_error="letter case")


@pytest.mark.parametrize("command", [["export"], ["read"], ["list"], ["inbox"], ["find", "a"]])
def test_no_command_prints_a_part_of_an_open_range(shared_cluster, command):
    arguments = *command, f"--until={(get_time() + timedelta(days=1)).isoformat()}"
    options = {"expected_code": 2, "expected_error": "range is open"}
    assert run_as_member(shared_cluster, 0, *arguments, **options) == ""


def test_saved_receipts_of_a_statement_do_not_verify_without_its_first_line(shared_cluster):
    bank = shared_cluster.create_client(1)
    since = bank.prove_cutoff(get_time()).time
    single = bank.append_once(b"payment", create_label(), to=[1])
    statement, receipts = bank.read_statement(since=since, until=get_time())
    file, cluster = io.BytesIO(), nuvale.Cluster(shared_cluster.cluster_file)
    nuvale.write_receipts([single, *receipts], file)
    single_line, *lines = file.getvalue().splitlines(keepends=True)
    cluster.verify_lines([single_line])
    cluster.verify_lines([statement.to_json(), *lines])
    with pytest.raises(nuvale.VerificationError, match="statement"):
        cluster.verify_lines(lines[:1])


def test_keyed_streams_take_no_numbered_entry_and_do_not_count_toward_the_limit(cluster):
    cluster.change_configuration("--max-streams-per-member=1")
    client = cluster.create_client()
    keyed_stream_id = client.append_once(b"payment", "key").stream_id
    with pytest.raises(ValueError, match="reserved for idempotency keys"):
        client.open_stream(keyed_stream_id)
    client.open_stream(0).append(b"entry")
    with pytest.raises(nuvale.RefusedError, match="max_streams_per_member"):
        client.open_stream(1)


def test_a_statement_verifies_only_if_it_is_complete(shared_cluster, stream_id):
    bank, other = map(shared_cluster.create_client, (1, 2))
    writer = other.open_stream(stream_id)
    before = writer.append(b"before", to=[1])
    since = bank.prove_cutoff(get_time()).time
    bank.open_stream(stream_id).append_many([b"sent 0", b"sent 1"])
    for payload, recipient in [(b"received 0", 1), (b"unrelated", 3), (b"received 1", 1)]:
        writer.append(payload, to=[recipient])
    bank.append_once(b"own", create_label(), to=[1])
    until = bank.prove_cutoff(get_time()).time
    after = writer.append(b"after", to=[1])

    statement, receipts = bank.read_statement(since=since, until=until)
    assert (statement.sent_count, statement.received_count, statement.until.time) == (3, 3, until)
    assert list_payloads(receipts) == [
        b"sent 0",
        b"sent 1",
        b"own",
        b"received 0",
        b"received 1",
        b"own",
    ]
    text = run_as_member(
        shared_cluster, 1, "statement", "--since", since.isoformat(), "--until", until.isoformat()
    )
    assert "member 1 sent 3 and received 3 entries" in verify_text(shared_cluster, text)
    options = ["--since", since.isoformat(), "--until", until.isoformat(), "--receipts=-", "--json"]
    options += [f"--cluster={shared_cluster.cluster_file}"]
    options += [f"--key={shared_cluster.directory}/auditor.key"]
    audit = json.loads(run_command(BINARY, "audit", *options, input=text))
    assert {"member_id": 1, "sent_count": 3, "received_count": 3} in audit["range"]["members"]
    cluster, lines = nuvale.Cluster(shared_cluster.cluster_file), text.splitlines()
    assert cluster.verify_lines([statement.to_json(), *lines[1:]]) == 7

    altered = [lines[:index] + lines[index + 1 :] for index in range(1, 7)]
    altered += [[*lines[:5], substitute, lines[6]] for substitute in [lines[4], lines[1]]]
    altered += [[*lines[:4], before.to_json(), *lines[5:]], [*lines[:6], after.to_json()]]
    altered.append([lines[0].replace('"received_count":3', '"received_count":2'), *lines[1:6]])
    for extra in [lines[6], before.to_json(), after.to_json()]:
        altered += [[*lines, extra], [extra, *lines]]
        verify_text(shared_cluster, text + extra, expected_code=1, expected_error="no part of")
    header = json.loads(lines[0])
    header["statement"]["signatures"] = header["statement"]["signatures"][:1]
    altered.append([json.dumps(header), *lines[1:]])
    for altered_lines in altered:
        with pytest.raises(nuvale.VerificationError, match="statement"):
            cluster.verify_lines(altered_lines)
    verify_text(
        shared_cluster, "\n".join(altered[0]), expected_code=1, expected_error="is incomplete"
    )


def test_every_node_rebuilds_its_index_after_a_crash_and_a_wipe(cluster):
    entries = [nuvale.KeyedEntry(b"%d" % it, f"key {it}", [1], "batch") for it in range(2000)]
    positions = [it.position for it in cluster.create_client().append_many_once(entries)]
    for node_id, path in [(0, "data/index"), (1, "data"), (2, "data/index")]:
        cluster.wipe_node(node_id, path)
        cluster.wait_until_ready([node_id])
        reader = cluster.create_client(1, pinned_node=node_id)
        assert [it.position for it in reader.read_inbox()] == positions
        assert [it.position for it in reader.find_by_reference("batch")] == positions
    cluster.stop_process(3)
    repeats = cluster.create_client().append_many_once(entries)
    assert [(it.position, it.is_repeat) for it in repeats] == [(it, True) for it in positions]
