"""A document must show its entry's envelope, because readers select entries by that field."""

import base64
import json
from datetime import datetime, timezone

import pytest

from support import BINARY, LocalCluster, run_command


@pytest.mark.parametrize("command", ["inbox", "read", "statement"])
def test_an_envelope_in_the_payload_is_invalid(shared_cluster: LocalCluster, command: str) -> None:
    client = shared_cluster.create_client(2)
    since = client.prove_cutoff(datetime.now(timezone.utc)).time
    position = client.append_once(b"payment", command, to=[2]).position
    times = ["--since", since.isoformat(), "--until", datetime.now(timezone.utc).isoformat()]
    cluster_option = f"--cluster={shared_cluster.cluster_file}"
    key_option = f"--key={shared_cluster.get_key_file(2)}"
    lines = run_command(BINARY, command, cluster_option, key_option, *times).splitlines()
    verify = [BINARY, "verify", cluster_option, "-"]
    run_command(*verify, input="\n".join(lines))

    index = next(
        index for index, line in enumerate(lines) if json.loads(line).get("position") == position
    )
    entry = json.loads(lines[index])
    fields = b"\1\2\0\0\0" + bytes([len(command)]) + command.encode() + b"\0"
    stored = bytes.fromhex(entry.pop("envelope")["marker"]) + fields + b"payment"
    lines[index] = json.dumps(entry | {"payload_base64": base64.b64encode(stored).decode()})
    expected_error = "has its envelope in `payload_base64`"
    run_command(*verify, input="\n".join(lines), expected_code=1, expected_error=expected_error)
