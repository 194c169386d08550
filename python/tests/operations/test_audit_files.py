"""The files that `nuvale audit` writes."""

import shutil

from support import BINARY, run_command


def test_an_audit_of_running_nodes_saves_their_epochs(cluster, tmp_path_factory):
    cluster.change_configuration("--revoke", "member:3")
    cluster.create_client().open_stream(0).append(b"instruction")
    auditor_directory = tmp_path_factory.mktemp("auditor")
    shutil.copy(cluster.cluster_file, auditor_directory)
    key_file = cluster.directory / "auditor.key"
    run_command(BINARY, "audit", "--cluster", auditor_directory, "--key", key_file, "--timeout=50s")
    assert (auditor_directory / "cluster.epochs.json").exists()
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    receipt = run_command(BINARY, "append", *identity, "--timeout=50s", "--lines=-", input="entry")
    run_command(BINARY, "verify", "--cluster", auditor_directory, "-", input=receipt)


def test_an_audit_that_cannot_save_its_checkpoint_reports_no_failed_check(cluster):
    cluster.create_client().open_stream(0).append(b"instruction")
    run_command(
        *(BINARY, "audit", "--cluster", cluster.cluster_file, "--timeout=50s"),
        *(
            "--key",
            cluster.directory / "auditor.key",
            "--resume",
            cluster.directory / "absent/file",
        ),
        expected_code=3,
        expected_error="cannot save the audit checkpoint",
    )


def test_an_audit_in_the_first_epoch_creates_no_epoch_file(cluster):
    cluster.create_client().open_stream(0).append(b"instruction")
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.directory / "auditor.key"]
    run_command(BINARY, "audit", *identity, "--timeout=50s")
    assert not (cluster.directory / "cluster.epochs.json").exists()
