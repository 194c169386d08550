"""Commands with unusual standard streams and outdated epoch files."""

import os
import shutil
import subprocess

from support import BINARY, run_command


def test_append_waits_on_non_blocking_pipes(cluster):
    (input_reader, input_writer), (output_reader, output_writer) = os.pipe(), os.pipe()
    os.set_blocking(input_reader, False)
    os.set_blocking(output_writer, False)
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file(), "--timeout=60s"]
    command = [BINARY, "append", *options, "--lines=-"]
    with subprocess.Popen(command, stdin=input_reader, stdout=output_writer) as process:
        os.close(input_reader)
        os.close(output_writer)
        with os.fdopen(output_reader, "rb") as output:
            with os.fdopen(input_writer, "wb", buffering=0) as lines:
                lines.write(b"first\n")
                assert output.readline()
                lines.write(b"later\n" * 1000)
            assert len(output.readlines()) == 1000
    assert process.returncode == 0


def test_commands_fetch_the_epochs_that_an_empty_epoch_file_lacks(cluster, tmp_path):
    genesis, epoch_file = tmp_path / "bank/cluster.toml", tmp_path / "bank/cluster.epochs.json"
    genesis.parent.mkdir()
    shutil.copy(cluster.cluster_file, genesis)
    cluster.change_configuration("--max-streams-per-member=2000")
    for arguments in [("epochs",), ("certificates", "--output-dir", tmp_path / "tls")]:
        epoch_file.write_text("")
        run_command(BINARY, *arguments, "--cluster", genesis, "--key", cluster.get_key_file())
        assert "certificate" in epoch_file.read_text()


def test_errors_print_no_control_character_of_an_input(stopped_cluster, tmp_path):
    key = "--key", stopped_cluster.get_key_file()
    (records := tmp_path / "records").write_text('{"a\\u001b[2K\\nb\\u202e": 1}\n')
    (cluster_file := tmp_path / "cluster.toml").write_text(
        '"a\\u001b[2K b\\u202e" = 1\n' + stopped_cluster.cluster_file.read_text()
    )
    for arguments in [
        ("append", "--records", records, "--cluster", stopped_cluster.cluster_file),
        ("read", "--cluster", cluster_file),
    ]:
        result = subprocess.run([BINARY, *arguments, *key], capture_output=True, text=True)
        assert "`a [2K b `" in result.stderr
