"""Verifies every recorded certificate and all evidence, and holds them against the ledger."""

from collections import defaultdict
from concurrent.futures import Executor
from functools import partial

from .encoding import InvalidError, Json, compute_block_id
from .history import Outcome, decode_certificate
from .ledger import Ledger
from .merkle import compute_root
from .record import Findings, Record
from .verifier import Verifier

CERTIFICATES_PER_TASK = 1024


def check_certificates(
    record: Record, ledger: Ledger, verifier: Verifier, executor: Executor, findings: Findings
) -> None:
    lines = [copy.final_line for copy in ledger.copies.values()]
    for operations in record.samples:
        lines += [line for item in operations for line in item["output"] if "certificate" in line]
    lines += [
        line for it in record.operations for line in it.parse_lines() if "certificate" in line
    ]
    encoded = set[bytes]().union(*(history.certificates for history in record.histories))
    lines += [{"certificate": decode_certificate(certificate)} for certificate in encoded]
    certificates = [line["certificate"] for line in lines]
    verify = partial(try_certificate, verifier)
    results = executor.map(verify, certificates, chunksize=CERTIFICATES_PER_TASK)
    certified_sizes = set()
    for line, result in zip(lines, results, strict=True):
        if isinstance(result, InvalidError):
            findings.add_violation("P4", f"a client accepted an invalid certificate: {result}")
            continue
        certified_sizes.add(size := result["size"])
        findings.expect(line.get("checkpoint", result) == result, "P2", f"{line} is not certified")
        if size > len(ledger.leaves):
            findings.add_violation("P1", f"the ledger ends before the committed size {size}")
        elif compute_root(ledger.levels, size) != result["root"]:
            findings.add_violation("P2", f"the ledger does not extend the committed {result}")
        findings.counts[f"certificates_with_{len(line['certificate']['votes'])}_votes"] += 1
    findings.counts["views"] = len({item["header"]["view"] for item in certificates})
    for history in record.histories:
        sizes = history.appends["checkpoint_size"][history.appends["outcome"] == Outcome.COMMITTED]
        missing = set(sizes.tolist()) - certified_sizes
        findings.expect(not missing, "P1", f"{len(missing)} acknowledged sizes lack a certificate")
        missing = {read.checkpoint_size for read in history.reads} - certified_sizes - {0}
        findings.expect(not missing, "P2", f"{len(missing)} sizes of reads lack a certificate")
    check_evidence(record, ledger, verifier, find_conflicting_voters(certificates), findings)


def try_certificate(verifier: Verifier, certificate: Json) -> Json:
    """Returns the committed checkpoint, or the `InvalidError`."""
    try:
        return verifier.verify_certificate(certificate)
    except InvalidError as error:
        return error


def find_conflicting_voters(certificates: list[Json]) -> set[int]:
    digests = defaultdict(set)
    for certificate in certificates:
        header = certificate["header"]
        digest = compute_block_id(header)["digest"]
        for vote in certificate["votes"]:
            digests[vote["node_id"], header["epoch"], header["view"], header["height"]].add(digest)
    return {slot[0] for slot, voted in digests.items() if len(voted) > 1}


def check_evidence(
    record: Record, ledger: Ledger, verifier: Verifier, voter_ids: set[int], findings: Findings
) -> None:
    for node_id, copy in ledger.copies.items():
        named_ids = set()
        lines = iter(copy.evidence)
        for evidence in lines:
            try:
                verifier.verify_document(evidence, lines)
            except InvalidError as error:
                findings.add_violation("P5", f"node {node_id} has invalid evidence: {error}")
                continue
            named_ids.add(evidence["node_id"])
            findings.counts[f"copies_of_{evidence['kind']}_by_node_{evidence['node_id']}"] += 1
        missing = (voter_ids | record.equivocating_node_ids) - named_ids
        findings.expect(not missing, "P5", f"node {node_id} has no evidence against {missing}")
        honest = named_ids - record.broken_node_ids - record.equivocating_node_ids
        findings.expect(not honest, "P5", f"node {node_id} names the honest nodes {honest}")
