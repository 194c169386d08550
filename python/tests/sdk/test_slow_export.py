"""An export whose reader takes longer than the timeout for each page."""

import subprocess
import time
from itertools import islice

from support import BINARY, TIMEOUT_S

PAGE_ROW_COUNT = 8192
ROW_COUNT = 6 * PAGE_ROW_COUNT
EXPORT_TIMEOUT_S = 4


def test_an_export_to_a_slow_reader_continues_after_a_configuration_change(cluster):
    cluster.create_client().open_stream().append_many([b"entry"] * ROW_COUNT)
    options = ["--cluster", cluster.directory / "client", "--key", cluster.get_key_file()]
    options[1].mkdir()
    (options[1] / "cluster.toml").write_text(cluster.cluster_file.read_text())
    command = [BINARY, "export", *options, f"--timeout={EXPORT_TIMEOUT_S}s"]
    process = cluster.start_process("export", command, stdout=subprocess.PIPE)
    rows = [process.stdout.readline()]
    cluster.change_configuration("--revoke", "member:3")
    for _ in range(3):
        rows.extend(islice(process.stdout, PAGE_ROW_COUNT))
        time.sleep(EXPORT_TIMEOUT_S + 0.2)
    rows.extend(process.stdout)
    assert (process.wait(TIMEOUT_S), len(rows)) == (0, ROW_COUNT)
