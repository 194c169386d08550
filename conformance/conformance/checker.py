"""Holds a record against P1 to P5, and against the promises of streams and envelopes."""

from concurrent.futures import Executor

import orjson

from .certificate_checks import check_certificates
from .cli import Cli
from .envelope_checks import check_envelopes
from .history_checks import check_histories
from .ledger import AUDITOR_KEY, Ledger, download_ledger
from .operation_checks import check_operations, check_proofs
from .record import Findings, Record
from .sample_checks import check_samples
from .verifier import Verifier


def fetch_final_ledger(cli: Cli, verifier: Verifier, executor: Executor) -> Ledger:
    """Downloads the ledger from every voting node, and teaches `verifier` all its epochs."""
    (line,) = cli.fetch_lines(AUDITOR_KEY, "prove", "inclusion", "--position", 0)
    verifier.verify_epoch_proofs(orjson.loads(line))
    epoch = verifier.epochs[max(verifier.epochs)]
    # The last member has the fewest entries under a skewed workload, so its reads are smallest.
    hash_key = f"members/{verifier.epochs[0].configuration['members'][-1]['id']}.key"
    return download_ledger(
        cli, verifier.ledger_id, list(epoch.get_enclave_keys()), hash_key, executor
    )


def check_record(
    record: Record, ledger: Ledger, verifier: Verifier, executor: Executor
) -> Findings:
    findings = Findings()
    findings.counts["ledger_size"] = len(ledger.leaves)
    has_operations = record.histories or record.samples or record.operations
    findings.expect(has_operations, "record", "no operation was recorded")
    for history in record.histories:
        is_ours = history.ledger_id == verifier.ledger_id
        findings.expect(is_ours, "record", f"a history has the ledger ID {history.ledger_id}")
    for node_id, copy in ledger.copies.items():
        starts = copy.differing_chunk_starts
        findings.expect(not starts, "P2", f"node {node_id} differs in the chunks from {starts}")
    check_histories(record, ledger, findings)
    check_envelopes(record, ledger, findings)
    check_samples(record, ledger, verifier, findings)
    check_operations(record, ledger, verifier, findings)
    check_proofs(record.operations, verifier, executor, findings)
    check_certificates(record, ledger, verifier, executor, findings)
    return findings
