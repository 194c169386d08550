"""A process that cannot start a thread."""

import shutil
import sys

from support import run_command

PROGRAM = """
import io, os, resource, sys
import nuvale

cluster_file, key_file = sys.argv[1:]
limits = resource.getrlimit(resource.RLIMIT_NPROC)

def run_without_new_threads(function):
    is_root = os.getuid() == 0
    resource.setrlimit(resource.RLIMIT_NPROC, (1, limits[1]))
    if is_root:
        os.setresuid(65534, 0, 0)  # The limit applies to the real user, without capabilities.
        os.seteuid(65534)
    try:
        return function()
    except (OSError, nuvale.OutcomeUnknownError) as error:
        return error
    finally:
        if is_root:
            os.setresuid(0, 0, 0)
        resource.setrlimit(resource.RLIMIT_NPROC, limits)

client = nuvale.Client(nuvale.Cluster(cluster_file), key_file, timeout=20)
assert run_without_new_threads(lambda: client.get_next_sequence(0)) == 0
append_payment = lambda: client.append_once(b"payment", "key")
assert "cannot start a thread" in str(run_without_new_threads(append_payment))
assert not append_payment().is_repeat
receipts = [client.open_stream(0).append(b"entry")]
save_receipts = lambda: nuvale.write_receipts(receipts, io.BytesIO())
assert isinstance(run_without_new_threads(save_receipts), OSError)
save_receipts()
"""


def test_a_client_at_the_thread_limit_neither_panics_nor_hangs(cluster, tmp_path):
    genesis = shutil.copy(cluster.cluster_file, tmp_path)
    cluster.change_configuration("--max-streams-per-member=2000")
    run_command(sys.executable, "-c", PROGRAM, genesis, cluster.get_key_file())
