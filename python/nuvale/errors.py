"""The exceptions of the SDK. It raises them after its own retries and changes of node."""

from __future__ import annotations

from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from ._native import Receipt

RejectionReason = Literal[
    "empty",
    "too_large",
    "overloaded",
    "sequence_conflict",
    "earlier_entry_rejected",
    "not_sent",
    "invalid_envelope",
    "key_conflict",
]


class NuvaleError(Exception):
    """The base class. `args` is the message followed by the attributes of the subclass."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""

    def __repr__(self) -> str:
        return f"{type(self).__name__}({str(self)!r})"


class ConfigurationError(NuvaleError):
    """The cluster file, the key or a node ID is unusable."""


class UnavailableError(NuvaleError):
    """No node gave a verified result within the timeout. The request may succeed later."""


class RefusedError(NuvaleError):
    """The request is not allowed, or contradicts the state of the stream."""


class VerificationError(NuvaleError):
    """A saved receipt or proof is malformed, altered or of another ledger."""


class ForkError(NuvaleError):
    """Two committed checkpoints contradict each other. The client refuses all further work.

    `proof_json` has both, with their certificates where known. Give it to the operators.
    """

    def __init__(self, message: str, proof_json: str) -> None:
        super().__init__(message, proof_json)
        self.proof_json = proof_json


class CheckpointMismatchError(ForkError):
    """The ledger does not extend a checkpoint that the caller supplied without a certificate.

    That proves no fork, because the saved value may be damaged or of another ledger. A receipt
    from before the checkpoint was saved decides it: pass one to `nuvale audit --receipts`.
    """


class RejectedError(NuvaleError):
    """This writer has not appended the entry and never will.

    If the call repeats an append whose outcome was unknown, that earlier append may be committed.
    """

    def __init__(self, message: str, reason: RejectionReason) -> None:
        super().__init__(message, reason)
        self.reason = reason


class OutcomeUnknownError(NuvaleError):
    """The entry has left the client, and may commit at most once.

    Append it again only under the same idempotency key, or the same sequence number: see
    `first_sequence` of `open_stream`.
    """


class IncompleteAppendError(NuvaleError):
    """Some entries of `append_many` have no receipt. `outcomes` has one item per payload."""

    def __init__(
        self, message: str, outcomes: list[Receipt | RejectedError | OutcomeUnknownError]
    ) -> None:
        super().__init__(message, outcomes)
        self.outcomes = outcomes


class OpenRangeWarning(UserWarning):
    """`until` is in the future, so the result has only the entries so far."""
