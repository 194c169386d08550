"""Exactly-once appends and verified reads for the Nuvale ledger.

>>> cluster = nuvale.Cluster("ledger/cluster.toml")
>>> client = nuvale.Client(cluster, "ledger/members/0.key")
>>> receipt = client.open_stream(0).append(b"an instruction")
>>> cluster.verify_receipt(receipt.to_json()).payload
b'an instruction'
"""

from ._asynchronous import AsyncClient, AsyncReader, AsyncStreamWriter
from ._blocking import Client, Reader, StreamWriter
from ._checkpoint import Checkpoint
from ._keyed_entry import KeyedEntry
from ._native import VERSION, Cluster, Cutoff, DatedEntry, Leaf, Receipt, Statement, write_receipts
from ._verification import Gap, VerifiedLines
from .errors import (
    CheckpointMismatchError,
    ConfigurationError,
    ForkError,
    IncompleteAppendError,
    NuvaleError,
    OpenRangeWarning,
    OutcomeUnknownError,
    RefusedError,
    RejectedError,
    UnavailableError,
    VerificationError,
)

__version__ = VERSION

__all__ = [
    "AsyncClient",
    "AsyncReader",
    "AsyncStreamWriter",
    "Checkpoint",
    "CheckpointMismatchError",
    "Client",
    "Cluster",
    "ConfigurationError",
    "Cutoff",
    "DatedEntry",
    "ForkError",
    "Gap",
    "IncompleteAppendError",
    "KeyedEntry",
    "Leaf",
    "NuvaleError",
    "OpenRangeWarning",
    "OutcomeUnknownError",
    "Reader",
    "Receipt",
    "RefusedError",
    "RejectedError",
    "Statement",
    "StreamWriter",
    "UnavailableError",
    "VerificationError",
    "VerifiedLines",
    "write_receipts",
]
