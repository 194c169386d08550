"""Checks the ledger without any of its code. Exits 1 if a check fails, and 3 if it cannot run."""

import argparse
import json
import sys
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .checker import check_record, fetch_final_ledger
from .cli import Cli, CommandError
from .documents import verify_file
from .encoding import InvalidError
from .interfaces import CommandLine, Gateway
from .lists import describe_indexes
from .operations import Identity
from .record import read_record
from .sampler import Sampler
from .verifier import Verifier, load_verifier
from .worker import Worker


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m conformance", description=__doc__)
    parser.add_argument("--cluster-dir", type=Path, required=True, dest="cluster_directory")
    parser.add_argument("--binary", type=Path, default="nuvale")
    commands = parser.add_subparsers(required=True)

    verify = commands.add_parser("verify", help="verify receipts, reads and evidence, one per line")
    verify.add_argument("file", type=Path)
    verify.set_defaults(run=run_verify)

    sample = commands.add_parser("sample", help="record one member's appends and reads")
    sample.add_argument("--member", type=int, required=True)
    sample.add_argument("--duration-s", type=float, required=True)
    sample.add_argument("directory", type=Path, help="receives MEMBER.samples")
    sample.set_defaults(run=run_sample)

    work = commands.add_parser("work", help="record one member's random payments and reads")
    work.add_argument("--member", type=int, required=True)
    work.add_argument("--recipient", type=int, action="append", required=True, help="two or more")
    work.add_argument("--request-count", type=int, required=True)
    work.add_argument("--timeout", default="10s", help="of each command")
    work.add_argument("--gateway", nargs=2, metavar=("PORT", "TOKEN_FILE"), help="on loopback")
    work.add_argument("directory", type=Path, help="receives a new *.operations file")
    work.set_defaults(run=run_work)

    check = commands.add_parser("check", help="hold a record against the promises")
    check.add_argument("directory", type=Path, help="has all recorded files")
    check.add_argument(
        "--outage",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which no quorum could communicate",
    )
    for name, meaning in ("--broken", "may"), ("--equivocating", "must"):
        description = f"a node that evidence {meaning} name"
        check.add_argument(name, type=int, action="append", default=[], help=description)
    check.set_defaults(run=run_check)
    return parser.parse_args()


def run_verify(arguments: argparse.Namespace, _: Cli, verifier: Verifier) -> int:
    with arguments.file.open("rb") as file:
        summary = verify_file(verifier, file)
    print(f"{summary.line_count} lines verify")
    if summary.hash_only_count:
        print(f"not proved: the content of {summary.hash_only_count} leaves with only a leaf_hash")
    for stream, first, last in summary.gaps:
        print(f"not proved: the missing {describe_indexes(stream)} {first} to {last}")
    return 0 if summary.line_count else 1


def run_sample(arguments: argparse.Namespace, cli: Cli, verifier: Verifier) -> int:
    sampler = Sampler(cli, arguments.member, list(verifier.epochs[0].get_enclave_keys()))
    output_path = arguments.directory / f"{arguments.member}.samples"
    sampler.record_operations(arguments.duration_s, output_path)
    return 0


def run_work(arguments: argparse.Namespace, cli: Cli, verifier: Verifier) -> int:
    member_id, path = arguments.member, arguments.directory / f"{uuid.uuid4()}.operations"
    client: CommandLine | Gateway
    if arguments.gateway:
        port, token_file = arguments.gateway
        client, interface = Gateway(int(port), Path(token_file).read_text().strip()), "gateway"
    else:
        key, checkpoint_file = f"members/{member_id}.key", path.with_suffix(".checkpoint")
        client, interface = CommandLine(cli, key, checkpoint_file, arguments.timeout), "cli"
    keys = {it["id"]: it["key"] for it in verifier.epochs[0].configuration["members"]}
    identity = Identity(member_id, keys[member_id], interface)
    worker = Worker(identity, client.execute_request, arguments.recipient)
    worker.record_operations(path, range(arguments.request_count))
    return 0


def run_check(arguments: argparse.Namespace, cli: Cli, verifier: Verifier) -> int:
    with ProcessPoolExecutor() as executor:
        ledger = fetch_final_ledger(cli, verifier, executor)
        record = read_record(arguments.directory)
        record.outages = [(start_s, end_s) for start_s, end_s in arguments.outage]
        record.broken_node_ids = set(arguments.broken)
        record.equivocating_node_ids = set(arguments.equivocating)
        findings = check_record(record, ledger, verifier, executor)
    print(json.dumps(vars(findings), indent=1, sort_keys=True))
    return 1 if findings.violations else 0


def run_command() -> int:
    arguments = parse_arguments()
    cli = Cli(arguments.binary, arguments.cluster_directory)
    try:
        verifier = load_verifier(arguments.cluster_directory / "cluster.toml")
        return int(arguments.run(arguments, cli, verifier))
    except (InvalidError, json.JSONDecodeError, CommandError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 3 if isinstance(error, CommandError | OSError) else 1


if __name__ == "__main__":
    sys.exit(run_command())
