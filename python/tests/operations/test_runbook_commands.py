"""Runs the shell commands of the manual whose exit code permits the next step of a procedure."""

import json
import os
import re
import subprocess
from pathlib import Path

from support import BINARY, REPOSITORY, TIMEOUT_S, wait_until


def read_commands(page_name, heading, block_index=0):
    section = (REPOSITORY / "docs/operate" / page_name).read_text().split(f"## {heading}\n")[1]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)[block_index]


def run_shell(script, **variables):
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    environment["PATH"] = f"{BINARY.parent}:{environment['PATH']}"
    return subprocess.run(
        ["sh", "-c", script], env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )


def passes_restart_check(cluster, key_name="operators/0.key"):
    script, key_file = read_commands("runbooks.md", "Rolling restart"), cluster.directory / key_name
    result = run_shell(script, NUVALE_CLUSTER=cluster.cluster_file, NUVALE_KEY=key_file)
    return result.returncode == 0


def test_a_check_fails_without_a_status_or_with_a_node_down(cluster):
    wait_until(lambda: passes_restart_check(cluster), "the check passes")
    assert not passes_restart_check(cluster, key_name="absent.key")
    cluster.stop_process(3)
    assert not passes_restart_check(cluster)


def test_a_shared_archive_permits_a_restart_but_no_wipe(stopped_cluster, tmp_path_factory):
    cluster, archive_directory = stopped_cluster, tmp_path_factory.mktemp("archive")
    cluster.initialize_archive(archive_directory, *cluster.node_ids)
    for node_id in cluster.node_ids:
        with (cluster.directory / f"nodes/{node_id}/node.toml").open("a") as settings:
            settings.write("[storage]\nsegment_bytes = 65536\n")
            settings.write(f'[archive]\nurl = "file://{archive_directory}"\nmax_local_bytes = 1\n')
    cluster.start_all_nodes()

    def is_one_copy():
        identity = f"--cluster {cluster.cluster_file} --key {cluster.get_key_file()}"
        status = json.loads(run_shell(f"nuvale status --json {identity}").stdout)
        return (status["complete_node_count"], status["complete_copy_count"]) == (4, 1)

    with cluster.run_load(0):
        wait_until(is_one_copy, "the four nodes count as one copy")
    wait_until(lambda: passes_restart_check(cluster), "the check passes")
    wipe = run_shell(f"nuvale wipe --cluster-dir {cluster.directory} --node 3")
    assert wipe.returncode == 1
    assert "may share its archive" in wipe.stderr
    cluster.stop_process(3)
    assert not passes_restart_check(cluster)


def test_a_backup_keeps_the_working_directory(tmp_path):
    for name in ["log", "evidence"]:
        (tmp_path / "data" / name).mkdir(parents=True)
    (tmp_path / "data/log/0.segment").touch()
    script = read_commands("backup.md", "Back up", block_index=1) + "pwd -P"
    result = run_shell(script, DATA=tmp_path / "data", BACKUP=tmp_path / "backup")
    assert (tmp_path / "backup/log/0.segment").exists()
    assert result.stdout.strip() == str(Path.cwd())


def test_a_restore_starts_the_node_only_with_the_backup(tmp_path):
    stubs = 'systemctl() { echo "$1"; }; chown() { :; }\n'
    data_directory, backup_directory = tmp_path / "data", tmp_path / "backup"

    def run_restore():
        """Returns the verbs of the calls of `systemctl`."""
        script = stubs + read_commands("backup.md", "Restore")
        return run_shell(script, DATA=data_directory, BACKUP=backup_directory).stdout.split()

    (data_directory / "original").mkdir(parents=True)
    assert run_restore() == ["stop"]
    (tmp_path / "dated-backup/log").mkdir(parents=True)
    backup_directory.symlink_to(tmp_path / "dated-backup")
    for _ in range(4):
        assert run_restore() == ["stop", "start"]
        assert sorted(path.name for path in data_directory.iterdir()) == ["log", "restored"]
    assert [path.name for path in backup_directory.iterdir()] == ["log"]
    assert len(list(tmp_path.glob("data.old*/original"))) == 1
