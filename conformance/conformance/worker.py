"""A member's client that sends random requests, and records them with their responses.

The workers of one member derive equal entries from the clock and from the stream's head. So they
race for the same idempotency keys and sequence numbers without any coordination.
"""

import base64
import itertools
import random
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path

import orjson

from .encoding import Json
from .operations import Identity, Response, record_operation
from .verifier import format_time

PAYLOAD_PREFIX = b"confidential payment "
NUMBERED_STREAM_ID, UNNUMBERED_STREAM_ID = 1, 2
KEYS_PER_S = 4
CONFLICT_FRACTION = 0.1
FOREIGN_READ_FRACTION = 0.05
# Workers round times to this interval, so that they repeat each other's cutoffs and ranges.
TIME_INTERVAL_MS = 1000
PLAIN_KINDS = ("append", "append", "append", "read", "list", "receipt", "export")
ENVELOPE_KINDS = ("append_once",) * 4 + ("inbox", "inbox", "find", "find", "statement", "cutoff")


class Worker:
    def __init__(
        self,
        identity: Identity,
        execute: Callable[[Json], Response],
        member_ids: list[int],
        kinds: tuple[str, ...] = PLAIN_KINDS + ENVELOPE_KINDS,
    ) -> None:
        """`member_ids` are the members that have workers. Recipients are chosen among them."""
        self.identity, self.execute = identity, execute
        self.member_ids, self.kinds = member_ids, kinds
        self.next_sequence = 0
        self.recent_positions = deque([0], maxlen=20)
        self.references = deque(["unused"], maxlen=100)
        self.start_s = time.time()

    def record_operations(self, path: Path, steps: Iterable[object]) -> None:
        """Sends one request for each item of `steps`, and every kind once per cycle."""
        cycles = (random.sample(self.kinds, len(self.kinds)) for _ in itertools.count())
        with path.open("xb") as file:
            for _, kind in zip(steps, itertools.chain.from_iterable(cycles), strict=False):
                request = {"kind": kind} | self._create_parameters(kind)
                self._update_state(record_operation(file, self.identity, request, self.execute))

    def _update_state(self, response: Response) -> None:
        for line in map(orjson.loads, response.lines[-3:]):
            if "sequence" in line:
                self.recent_positions.append(line["position"])
            stream = line.get("member_id"), line.get("stream_id")
            if stream == (self.identity.member_id, NUMBERED_STREAM_ID):
                self.next_sequence = max(self.next_sequence, line["sequence"] + 1)

    def _create_parameters(self, kind: str) -> Json:
        sequence = max(0, self.next_sequence + random.randint(-2, 1))
        position = random.choice(self.recent_positions)
        times = self._choose_times()
        selection = random.choice([{"from": position}, times])
        match kind:
            case "append":
                return self._create_append(sequence)
            case "append_once":
                key_index = self._choose_key_index()
                names = [f"order-{key_index - it}" for it in range(random.choice([1, 1, 4]))]
                return {
                    "entries": [self._derive_entry(it) | {"idempotency_key": it} for it in names]
                }
            case "read":
                return {"from": position, "count": random.choice([3, 50])}
            case "receipt":
                return {"stream": NUMBERED_STREAM_ID, "sequence": sequence}
            case "find":
                # Any member's reference, so that most searches are a third party's.
                sender_id = random.choice(self.member_ids)
                other = f"{sender_id}/order-{self._choose_key_index()}"
                return {"reference": random.choice([other, self.references[-1]])}
            case "cutoff":
                return {"time": times["until"]}
            case "list":
                parameters = {"stream": NUMBERED_STREAM_ID, "from_sequence": sequence}
            case "inbox":
                parameters = random.choice([selection, selection, times | {"follow": True}])
            case _:
                parameters = times
        if random.random() < FOREIGN_READ_FRACTION:
            parameters |= {"member_id": random.choice(self.member_ids)}
        return parameters

    def _choose_past_time(self) -> float:
        """Returns the present, or sometimes an earlier time of this run."""
        now_s = time.time()
        return random.uniform(self.start_s - 10, now_s) if random.random() < 0.2 else now_s

    def _choose_key_index(self) -> int:
        return int(self._choose_past_time() * KEYS_PER_S)

    def _choose_times(self) -> Json:
        until_ms = round(self._choose_past_time() * 1000 / TIME_INTERVAL_MS) * TIME_INTERVAL_MS
        return {"since": format_time(until_ms - TIME_INTERVAL_MS), "until": format_time(until_ms)}

    def _create_append(self, sequence: int) -> Json:
        count = random.randint(1, 4)
        if self.identity.interface.startswith("gateway") or random.random() < 0.5:
            names = [f"sequence-{it}" for it in range(sequence, sequence + count)]
            entries = [{"payload_base64": self._derive_entry(it)["payload_base64"]} for it in names]
            return {"stream": NUMBERED_STREAM_ID, "first_sequence": sequence, "entries": entries}
        entries = [self._derive_entry(secrets.token_hex(8)) for _ in range(count)]
        envelope = entries[-1] if "inbox" in self.kinds else {}
        entries = [envelope | {"payload_base64": entry["payload_base64"]} for entry in entries]
        return {"stream": UNNUMBERED_STREAM_ID, "entries": entries}

    def _derive_entry(self, name: str) -> Json:
        """Returns one of two entries that every worker of the member derives from `name`."""
        reference = f"{self.identity.member_id}/{name}"
        self.references.append(reference)
        seed = f"{reference} {random.random() < CONFLICT_FRACTION} "
        generator = random.Random(seed)
        body = generator.randbytes(generator.randint(1, 200)) * generator.choice([1, 10])
        return {
            "payload_base64": base64.b64encode(PAYLOAD_PREFIX + seed.encode() + body).decode(),
            "recipients": sorted(generator.sample(self.member_ids, generator.randint(1, 2))),
            "reference": reference,
        }
