import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from jsonschema import validate
from openapi_spec_validator import validate as validate_description

from gateway_support import Gateway
from support import run_command, wait_until

QUERIES = {
    "/cutoff": "?time=2020-01-01",
    "/find": "?reference=r",
    "/statement": "?until=2020-01-01",
}


def test_responses_match_the_description(gateway, stream_id):
    description = json.loads(gateway.send_request("GET", "/openapi.json").body)
    validate_description(description)
    receipt = gateway.put_entry(stream_id, 0, b"entry").body
    for template, operations in description["paths"].items():
        path = template.removeprefix("/v1").format(stream_id=stream_id, sequence=0)
        for method in operations.keys() - {"parameters"}:
            query = "?first_sequence=0" if method == "put" and path.endswith("entries") else ""
            query += QUERIES.get(path, "")
            body = {"put": b"entry", "post": receipt}.get(method)
            headers = {"Content-Type": "application/x-ndjson"}
            if (method, path) == ("post", "/entries"):
                query, headers = "?to=0&reference=r", {"Idempotency-Key": "description"}
            elif path == "/records":
                body = b'{"idempotency_key": "record", "payload_base64": "YQ=="}'
            response = gateway.send_request(method.upper(), path + query, body, headers)
            assert response.status == 200, response.body
            if content := operations[method]["responses"]["200"]["content"].get("application/json"):
                schema = content["schema"] | {"components": description["components"]}
                validate(json.loads(response.body), schema)


def test_receipts_and_ranges_are_read_back(gateway, stream_id):
    position = gateway.put_entries(stream_id, 0, b"a\nb\nc").parse_lines()[1]["position"]
    stream = f"/streams/{stream_id}"
    assert stream_id in gateway.fetch_lines("/streams")[0]["stream_ids"]
    assert gateway.fetch_lines(stream)[0]["next_sequence"] == 3
    for path, line_count in [
        (f"{stream}/entries/1", 1),
        (f"{stream}/entries?from_sequence=1&count=1", 1),
        (f"/entries?from={position}&count=1", 2),
    ]:
        response = gateway.send_request("GET", path)
        first = response.parse_lines()[0]
        assert (first["position"], first["payload_base64"]) == (position, "Yg==")
        (verdict,) = gateway.send_request("POST", "/verify", response.body).parse_lines()
        assert (verdict["is_valid"], verdict["line_count"]) == (True, line_count)
    for path, status in [
        (f"{stream}/entries/3", 404),
        (f"{stream}/entries?member_id=1", 403),
        ("/entries?form=1", 400),
    ]:
        assert gateway.send_request("GET", path).parse_error()[0] == status


def test_an_auditor_reads_any_member_and_cannot_append(gateway, stream_id):
    gateway.put_entry(stream_id, 0, b"entry")
    auditor = Gateway(gateway.cluster, gateway.cluster.directory / "auditor.key").start_process()
    assert len(auditor.fetch_lines(f"/streams/{stream_id}/entries?member_id=0")) == 1
    assert auditor.put_entry(0, 0, b"entry").parse_error() == (403, "permission_denied", "rejected")


def test_a_follower_gets_entries_as_they_commit(gateway, stream_id):
    position = gateway.put_entry(stream_id, 0, b"old").parse_lines()[0]["position"] + 1
    with gateway.open_response("GET", f"/entries?from={position}&follow=true") as response:
        entries = (line for line in map(json.loads, response) if "sequence" in line)
        for sequence in (1, 2):
            gateway.put_entry(stream_id, sequence, b"new")
            assert next(entries)["sequence"] == sequence


def test_verification_names_the_invalid_line(gateway, stream_id):
    receipts = gateway.put_entries(stream_id, 0, b"a\nb").body
    response = gateway.send_request("POST", "/verify", receipts.replace(b"Yg==", b"Yw=="))
    errors = json.loads(response.body)["errors"]
    assert (response.status, [error["line_number"] for error in errors]) == (422, [2])
    assert gateway.send_request("POST", "/verify", b"").status == 422


def test_a_restarted_gateway_refuses_a_ledger_without_its_acknowledged_append(cluster, tmp_path):
    def restart_nodes(change_files):
        for node_id in cluster.node_ids:
            cluster.stop_process(node_id)
        change_files()
        cluster.start_all_nodes()

    nodes, backup = cluster.directory / "nodes", tmp_path / "backup"
    restart_nodes(lambda: run_command("cp", "-a", nodes, backup))
    gateway = Gateway(cluster, timeout_s=2).start_process()
    wait_until(lambda: gateway.put_entry(0, 0, b"entry").status == 200, "it commits")
    cluster.stop_process(gateway.name)
    restart_nodes(lambda: (shutil.rmtree(nodes), backup.rename(nodes)))
    assert gateway.start_process().send_request("GET", "/streams/0/entries/0").status == 503


def test_a_time_range_selects_entries_and_receipts(gateway, stream_id):
    gateway.put_entry(stream_id, 0, b"entry")
    assert len(gateway.fetch_lines(f"/streams/{stream_id}/entries?since=2020-01-01")) == 1
    assert gateway.fetch_lines(f"/streams/{stream_id}/entries?until=2020-01-01") == []
    assert "checkpoint" in gateway.fetch_lines("/entries?until=2020-01-01T00:00:00Z")[0]
    assert gateway.send_request("GET", "/entries?since=yesterday").status == 400


def test_a_running_gateway_follows_a_raised_limit_of_streams(cluster):
    cluster.change_configuration("--max-streams-per-member", 1)
    gateway = Gateway(cluster).start_process()
    assert gateway.put_entry(0, 0, b"entry").status == 200
    assert gateway.put_entry(1, 0, b"entry").parse_error() == (409, "too_many_streams", "rejected")
    (cluster.directory / "change.json").unlink()
    cluster.change_configuration("--max-streams-per-member", 2)
    assert gateway.put_entry(1, 0, b"entry").status == 200


def test_requests_that_compete_for_the_last_streams_have_definite_outcomes(cluster):
    cluster.change_configuration("--max-streams-per-member", 3)
    gateway = Gateway(cluster).start_process()
    assert gateway.put_entry(100, 0, b"entry").status == 200
    with ThreadPoolExecutor(16) as pool:
        responses = list(pool.map(lambda index: gateway.put_entry(index, 0, b"entry"), range(16)))
    errors = [response.parse_error() for response in responses if response.status != 200]
    assert errors == [(409, "too_many_streams", "rejected")] * 14


def test_an_idle_gateway_verifies_a_receipt_of_a_newer_epoch(cluster):
    gateway = Gateway(cluster).start_process()
    cluster.change_configuration("--revoke", "member:3")
    receipt = cluster.create_client().open_stream().append(b"entry").to_json()
    assert gateway.send_request("POST", "/verify", receipt).status == 200
    assert len(gateway.fetch_lines("/epochs")[0]) == 1
