"""Most nodes restart with clocks that are behind, while a configuration change is pending."""

import os
from datetime import datetime, timezone

from clock_support import restart_nodes, shift_clocks
from support import BINARY, LocalCluster, run_command

TIMEOUT_EXIT_CODE = 3


def run_member_command(cluster, *arguments, **options):
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    return run_command(BINARY, *arguments, *identity, "--timeout=30s", **options)


def append_entry(cluster):
    run_member_command(cluster, "append", "--lines=-", input="entry\n")


def count_entries(cluster, until, **options):
    arguments = "export", "--format=jsonl", "--until", until
    return run_member_command(cluster, *arguments, **options).count("\n")


def prepare_submit_command(cluster, max_streams):
    """Proposes and signs a change to `max_streams`, and returns the command that submits it."""
    proposal = cluster.directory / f"change-{max_streams}.json"

    def build_command(step, operator_id=0):
        key_file = cluster.directory / f"operators/{operator_id}.key"
        return [BINARY, "configuration", step, "--cluster", cluster.cluster_file, "--key", key_file]

    options = ["--output", proposal, "--max-streams-per-member", max_streams]
    run_command(*build_command("propose"), *options)
    for operator_id in cluster.node_ids:
        run_command(*build_command("sign", operator_id), proposal)
    return [*build_command("submit"), proposal]


def test_change_after_interrupted_change_keeps_range_complete(tmp_path):
    with LocalCluster(tmp_path / "ledger") as cluster:
        cluster.start_all_nodes()
        append_entry(cluster)
        until = datetime.now(timezone.utc).isoformat()
        initial_count = count_entries(cluster, until)

        # Without votes, the record's block is logged but does not commit.
        submit_command = prepare_submit_command(cluster, 2000)
        for node_id in cluster.node_ids:
            cluster.set_fault(node_id, "withhold-votes")
        run_command(*submit_command, "--timeout=2s", expected_code=TIMEOUT_EXIT_CODE)

        # By a shifted clock, `until` is in the future, and the command refuses the range.
        unshifted_environment = dict(os.environ)
        with shift_clocks("-1h"):
            restart_nodes(cluster)
            for node_id in cluster.node_ids:
                cluster.wait_for_metric(node_id, ("nuvale_epoch",), 1)
            append_entry(cluster)
            assert count_entries(cluster, until, env=unshifted_environment) == initial_count
            run_command(*prepare_submit_command(cluster, 2001))
            append_entry(cluster)
        restart_nodes(cluster)
        final_count = count_entries(cluster, until)
    assert final_count == initial_count
