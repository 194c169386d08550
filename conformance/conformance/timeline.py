"""What the final ledger and the record imply about any moment of a run."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from .configuration import list_members
from .encoding import Json
from .ledger import Ledger
from .operations import APPEND_KINDS, Operation


class Timeline:
    def __init__(self, operations: list[Operation], ledger: Ledger, genesis: Json) -> None:
        self.member_ids = {operation.identity.member_id for operation in operations}
        leaves = ledger.recorded_leaves
        self.entries = {
            at: it for at, it in leaves.items() if it.get("member_id") in self.member_ids
        }
        self.block_times_ms = ledger.block_times_ms
        self.configurations = [(0, genesis)] + [
            (position + 1, leaf["configuration_record"]["change"]["configuration"])
            for position, leaf in leaves.items()
            if "configuration_record" in leaf
        ]
        # Each entry's payload is distinct, so it identifies the requests that have sent it.
        self.attempts: dict[str, list[tuple[Operation, int]]] = defaultdict(list)
        acknowledgments = [(-math.inf, 0)]
        for operation in operations:
            if operation.request["kind"] in APPEND_KINDS:
                for index, entry in enumerate(operation.request["entries"]):
                    self.attempts[entry["payload_base64"]].append((operation, index))
                positions = (line["position"] for line in operation.parse_lines())
                acknowledgments.append((operation.completed_s, max(positions, default=-1) + 1))
        acknowledgments.sort()
        self._completion_times = [time_s for time_s, _ in acknowledgments]
        self._min_sizes = list(accumulate((size for _, size in acknowledgments), max))
        self._positions = [*self.entries, len(ledger.leaves)]
        self._send_times = list(accumulate(map(self.get_first_send_time, self.entries), max))

    def get_first_send_time(self, position: int) -> float:
        attempts = self.attempts.get(self.entries[position]["payload_base64"], [])
        return min((operation.invoked_s for operation, _ in attempts), default=-math.inf)

    def get_min_size(self, time_s: float) -> int:
        """The size that includes every entry that was acknowledged before `time_s`."""
        return self._min_sizes[bisect_left(self._completion_times, time_s) - 1]

    def get_max_size(self, time_s: float) -> int:
        """The position of the first entry that no client had sent at `time_s`."""
        return self._positions[bisect_right(self._send_times, time_s)]

    def list_rights(self, operation: Operation, min_size: int, max_size: int) -> list[set[str]]:
        """The rights of the operation's key in each epoch in which the ledger had such a size."""
        starts = [start for start, _ in self.configurations]
        epochs = slice(bisect_right(starts, min_size) - 1, bisect_right(starts, max_size))
        return [get_rights(it, operation) for _, it in self.configurations[epochs]]


def get_rights(configuration: Json, operation: Operation) -> set[str]:
    member_id, key = operation.identity.member_id, operation.identity.public_key
    for member in list_members(configuration):
        if member["id"] == member_id and key not in member["suspended_keys"]:
            if key in (member["key"], member["second_key"]):
                return {"read", "append"}
            if key in member["read_keys"]:
                return {"read"}
    return set()
