"""Follows the section on a node's keys in docs/operate/stolen-key.md."""

import json
import os
import re
import shutil
import signal
import textwrap
from pathlib import Path

from support import BINARY, REPOSITORY, LocalCluster, reserve_ports, run_command, wait_until

PAYLOAD = b"an entry whose last intact copy is on the stolen machine"
FIRST_SEGMENT = "data/log/0000000000.segment"


def list_scripts(replacements: dict[str, str]) -> list[str]:
    section = (REPOSITORY / "docs/operate/stolen-key.md").read_text().split("## A node's keys")[1]
    for old, new in replacements.items():
        section = section.replace(old, new)
    return list(map(textwrap.dedent, re.findall(r"```sh\n(.*?)```", section, re.DOTALL)))


def test_a_clean_machine_takes_over_the_vote_and_the_last_intact_copy(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "ledger", node_count=7) as cluster:
        cluster.start_all_nodes()
        cluster.create_client().open_stream().append(PAYLOAD)
        segments = [cluster.directory / f"nodes/{it}" / FIRST_SEGMENT for it in cluster.node_ids]
        wait_until(lambda: all(PAYLOAD in it.read_bytes() for it in segments), "all have logged it")
        for _ in range(3):
            cluster.create_client().open_stream().append(b"a later entry")
        cluster.stop_process(3, signal.SIGTERM)
        del segments[3]

        machine, port = tmp_path / "clean", reserve_ports(4, cluster)
        machine.mkdir()
        shutil.copy(cluster.cluster_file, machine)
        environment = os.environ | {
            "NUVALE_CLUSTER": "cluster.toml",
            "NUVALE_KEY": "operators/0.key",
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        }

        def run_script(script: str, expected_code: int = 0) -> str:
            options = {"env": environment, "cwd": cluster.directory}
            return str(run_command("sh", "-ec", script, expected_code=expected_code, **options))

        def start_clean_node() -> None:
            cluster.start_process(3, [BINARY, "node", "--cluster-dir", machine, "--node", 3])

        create_keys, propose, fetch_epochs = list_scripts(
            {
                "/etc/nuvale": str(machine),
                "--cluster-dir ledger": f"--cluster-dir {machine}",
                # The node runs from that directory, without systemd.
                "deploy/install-node ledger 3 && rm -r ledger/nodes/3": "",
                "10.0.1.9:7400": f"127.0.0.1:{port}",
                "10.0.1.9:7401": f"127.0.0.1:{port + 1}",
            }
        )
        run_script(create_keys + propose)
        for operator_id in range(5):
            run_script(f"nuvale configuration sign --key operators/{operator_id}.key move.json")
        run_script("nuvale configuration submit move.json\n" + fetch_epochs)
        start_clean_node()
        configuration = run_script("nuvale configuration show")
        assert "max_faulty = 2" in configuration
        assert configuration.count("[[nodes]]") == 7

        def is_voting() -> bool:
            status = json.loads(run_script("nuvale status --json || true"))
            return bool(status["tolerated_failure_count"] == 2)

        wait_until(is_voting, "the ledger tolerates two failures again")

        cluster.stop_process(3, signal.SIGTERM)
        for path in segments:
            with path.open("r+b") as segment:
                segment.seek(segment.read().index(PAYLOAD))
                segment.write(b"altered")
        run_script("nuvale status --verify --timeout 3s", expected_code=1)
        data_directory = machine / "nodes/3/data"
        shutil.rmtree(data_directory)
        for name in ("log", "evidence"):
            shutil.copytree(cluster.directory / "nodes/3/data" / name, data_directory / name)
        (data_directory / "restored").touch()
        start_clean_node()
        wait_until(lambda: all(PAYLOAD in it.read_bytes() for it in segments), "all are repaired")
        wait_until(is_voting, "the restored node votes")
        run_script("nuvale status --verify --timeout 50s")
