import asyncio
import json

import pytest

import nuvale


def test_member_sees_only_its_own_payloads(shared_cluster, client, stream_id):
    own = client.open_stream(stream_id).append(b"own")
    other = shared_cluster.create_client(member_id=1).open_stream(stream_id).append(b"other")
    reader = client.read(own.position, min_size=other.position + 1)
    assert reader.checkpoint is None
    leaves = list(reader)
    assert [(leaf.position, leaf.member_id, leaf.sequence, leaf.payload) for leaf in leaves] == [
        (own.position, 0, 0, b"own"),
        (other.position, None, None, None),
    ]
    assert reader.checkpoint.size == other.position + 1
    assert len(json.loads(reader.certificate_json)["votes"]) >= 3

    cluster = nuvale.Cluster(shared_cluster.cluster_file)
    auditor = nuvale.Client(cluster, shared_cluster.directory / "auditor.key")
    [leaf] = auditor.follow(other.position, count=1)
    assert (leaf.leaf_hash, leaf.payload) == (leaves[1].leaf_hash, b"other")
    assert auditor.get_receipt(stream_id, 0, member_id=1).position == other.position
    with pytest.raises(nuvale.ConfigurationError, match="not a member"):
        auditor.open_stream()


def test_read_spans_pages(client, stream_id):
    payloads = [b"%5000d" % index for index in range(2000)]
    receipts = client.open_stream(stream_id).append_many(payloads)
    assert [leaf.payload for leaf in client.read(receipts[0].position, 1999)] == payloads[:-1]
    assert list(client.read(receipts[-1].position + 1)) == []


def test_saved_checkpoint_detects_another_history(shared_cluster, client, stream_id):
    receipt = client.open_stream(stream_id).append(b"entry")
    checkpoint = client.get_checkpoint()
    assert checkpoint.size == receipt.position + 1
    restarted = shared_cluster.create_client(known_checkpoint=checkpoint)
    assert next(restarted.read(receipt.position)).payload == b"entry"

    forked = shared_cluster.create_client(known_checkpoint=checkpoint._replace(root="00" * 32))
    with pytest.raises(nuvale.CheckpointMismatchError, match="may be damaged") as raised:
        next(forked.read())
    assert checkpoint.root in raised.value.proof_json


def test_errors_name_the_cause(shared_cluster, stopped_cluster, tmp_path):
    with pytest.raises(nuvale.ConfigurationError, match=r"missing\.toml"):
        nuvale.Cluster(tmp_path / "missing.toml")
    with pytest.raises(nuvale.ConfigurationError, match="not a key file"):
        nuvale.Client(nuvale.Cluster(stopped_cluster.cluster_file), stopped_cluster.cluster_file)
    with pytest.raises(ValueError, match="timeout is -1"):
        stopped_cluster.create_client(timeout=-1)
    with pytest.raises(ValueError, match="hexadecimal"):
        stopped_cluster.create_client(known_checkpoint=nuvale.Checkpoint(1, "root"))
    with pytest.raises(nuvale.ConfigurationError, match="node 9"):
        shared_cluster.create_client(pinned_node=9).open_stream()
    with pytest.raises(nuvale.UnavailableError, match="200ms"):
        next(stopped_cluster.create_client(timeout=0.2).read())


def test_receipts_and_proofs_are_fetched_again(shared_cluster, client, stream_id):
    payloads = [b"%60000d" % index for index in range(50)]
    receipts = client.open_stream(stream_id).append_many(payloads)
    position, checkpoint = receipts[3].position, client.get_checkpoint()
    assert stream_id in client.list_streams()
    assert [receipt.payload for receipt in client.list_receipts(stream_id, 2)] == payloads[2:]
    lines = [client.prove_inclusion(position), client.prove_consistency(checkpoint)]
    with pytest.raises(nuvale.RefusedError, match="the proof needs"):
        client.prove_inclusion(2**50)

    cluster = nuvale.Cluster(shared_cluster.cluster_file)

    async def fetch_lines():
        client = nuvale.AsyncClient(cluster, shared_cluster.get_key_file())
        assert stream_id in await client.list_streams()
        lines = [receipt.to_json() async for receipt in client.list_receipts(stream_id)]
        proofs = client.prove_inclusion(position), client.prove_consistency(checkpoint)
        return lines + await asyncio.gather(*proofs)

    assert cluster.verify_lines(lines + asyncio.run(fetch_lines())) == 54
