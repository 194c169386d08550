"""A limit on the size of files simulates a full disk."""

from gateway_support import Gateway
from support import BINARY, run_command


def test_a_failed_save_of_the_checkpoint_is_no_verdict(cluster):
    options = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    cluster.create_client().open_stream(0).append(b"entry")
    launcher = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", BINARY]
    expectations = {"expected_code": 3, "expected_error": "cannot save the checkpoint"}
    for command in ["receipt --stream=0 --sequence=0", "list", "read"]:
        assert run_command(*launcher, *command.split(), *options, **expectations) == ""
    gateway = Gateway(cluster)
    gateway.token_file.write_text("token")
    run_command(*launcher, *gateway.command[1:], **expectations)
