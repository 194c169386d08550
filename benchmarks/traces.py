"""Reads the traces of one run, aligns their clocks, and follows entries and blocks through them."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

# A time in ms, and the event's value.
Event = tuple[float, int]


class Trace:
    """The events of one process."""

    def __init__(self, path: Path, host: str) -> None:
        self.host = host
        # A time in ms, and how far this machine's clock is then ahead of the first node's.
        self.offsets_ms: list[tuple[float, float]] = []
        self.events: dict[str, dict[int, list[Event]]] = defaultdict(lambda: defaultdict(list))
        # For each step, and for each sender of its messages: the rising subjects, and their times.
        self.series: dict[tuple[str, int | None], tuple[list[int], list[float]]] = {}
        # The process was killed, so its last line can be incomplete.
        for line in path.read_text().splitlines()[:-1]:
            time_us, step, subject, value = line.split()
            self.insert_event(step, int(subject), (int(time_us) / 1000, int(value)))

    def insert_event(self, step: str, subject: int, event: Event) -> None:
        self.events[step][subject].append(event)
        key = (step, event[1] if step in ("echo_received", "vote_received") else None)
        subjects, times_ms = self.series.setdefault(key, ([], []))
        if not subjects or subject > subjects[-1]:
            subjects.append(subject)
            times_ms.append(event[0])

    def get_offset_ms(self, time_ms: float) -> float:
        """Interpolates `offsets_ms`, because clocks drift apart by up to 2 ms per minute."""
        if len(self.offsets_ms) < 2:
            return sum(offset_ms for _, offset_ms in self.offsets_ms)
        (start_ms, first_ms), (end_ms, last_ms) = self.offsets_ms
        return first_ms + (last_ms - first_ms) * (time_ms - start_ms) / (end_ms - start_ms)

    def align_time(self, time_ms: float) -> float:
        return time_ms - self.get_offset_ms(time_ms)

    def list_events(self, step: str, subject: int) -> list[Event]:
        return [(self.align_time(it), value) for it, value in self.events[step].get(subject, [])]

    def get_event(self, step: str, subject: int) -> Event:
        """Raises `IndexError` if there is none."""
        return self.list_events(step, subject)[0]

    def get_covering_time(self, step: str, subject: int, sender: int | None = None) -> float:
        """The time of the first event with at least `subject`. Raises `LookupError` without one."""
        subjects, times_ms = self.series[step, sender]
        return self.align_time(times_ms[bisect_left(subjects, subject)])

    def get_reply_time(self, call_id: int, height: int) -> float:
        """When the first reply that covers `height` was sent. Raises `IndexError` if none."""
        replies = self.events["reply_sent"].get(call_id, [])
        return self.align_time(replies[bisect_left(replies, height, key=lambda it: it[1])][0])

    def has_locks(self) -> bool:
        return bool(self.events["echo_received"] or self.events["lock_received"])

    def get_durable_time(self, height: int) -> float:
        return self.get_covering_time("log_durable", self.get_event("validated", height)[1])

    def list_arrivals(self, kind: str, height: int, own_id: int) -> list[tuple[float, int]]:
        """When each node's first echo or vote that covers `height` was here, in order."""
        keys = [key for key in self.series if key[0] in (f"{kind}_received", f"{kind}_sent")]
        covering = (key for key in keys if self.series[key][0][-1] >= height)
        return sorted(
            (self.get_covering_time(step, height, sender), own_id if sender is None else sender)
            for step, sender in covering
        )


# A message's sender and recipient, and the times in ms of its sending and arrival on their clocks.
Delay = tuple[Trace, Trace, float, float]


@dataclass
class Step:
    name: str
    start_ms: float
    end_ms: float
    # The machine that starts the step, and the one that ends it.
    hosts: tuple[str, str]

    def get_duration_ms(self) -> float:
        return self.end_ms - self.start_ms


class RunTraces:
    def __init__(self, nodes: dict[int, Trace], generators: list[Trace]) -> None:
        self.nodes, self.generators = nodes, generators
        self.leader_ids = {
            height: node_id
            for node_id in nodes
            for height in nodes[node_id].events["proposal_sent"]
        }
        # Half of the least round trip, between the hosts of two processes.
        self.least_hops_ms: dict[tuple[str, str], float] = {}
        delays = sorted(self.iter_delays(), key=lambda it: it[2])
        window_length = len(delays) // 8
        self.align_clocks(delays[:window_length])
        self.align_clocks(delays[-window_length:])

    def iter_delays(self) -> Iterator[Delay]:
        for recipient in self.nodes.values():
            for kind in "proposal", "vote":
                for height, events in recipient.events[f"{kind}_received"].items():
                    time_ms, sender_id = events[0]
                    if sent := self.nodes[sender_id].events[f"{kind}_sent"].get(height):
                        yield self.nodes[sender_id], recipient, sent[0][0], time_ms
        for generator in self.generators:
            for entry, ((read_ms, node_id), *_) in generator.events["response_read"].items():
                node, sends = self.nodes[node_id], generator.events["request_sent"][entry]
                ordered = node.events["ordered"].get(entry)
                if len(sends) == 1 and ordered and len(node.events["request_read"][entry]) == 1:
                    yield generator, node, sends[0][0], node.events["request_read"][entry][0][0]
                    if indexed := node.events["indexed"].get(ordered[0][1]):
                        yield node, generator, indexed[0][0], read_ms

    def align_clocks(self, delays: list[Delay]) -> None:
        """Assumes that the least delay between two machines is the same in both directions."""
        delays_ms: dict[tuple[Trace, Trace], float] = defaultdict(lambda: float("inf"))
        for sender, recipient, sent_ms, received_ms in delays:
            delays_ms[sender, recipient] = min(delays_ms[sender, recipient], received_ms - sent_ms)
        pairs = [(first, second) for first, second in delays_ms if (second, first) in delays_ms]
        hops_ms = {pair: (delays_ms[pair] + delays_ms[pair[::-1]]) / 2 for pair in pairs}
        self.least_hops_ms = {(a.host, b.host): hop_ms for (a, b), hop_ms in hops_ms.items()}
        aligned = {next(iter(self.nodes.values())): 0.0}
        while frontier := [it for it in pairs if it[0] in aligned and it[1] not in aligned]:
            known, other = pair = min(frontier, key=hops_ms.__getitem__)
            aligned[other] = aligned[known] + delays_ms[pair] - hops_ms[pair]
            other.offsets_ms.append(((delays[0][2] + delays[-1][2]) / 2, aligned[other]))

    def get_proposal_time(self, node_id: int, height: int) -> float:
        step = "proposal_sent" if self.leader_ids[height] == node_id else "proposal_received"
        return self.nodes[node_id].get_event(step, height)[0]

    def get_lock_time(self, node_id: int, height: int) -> float:
        """The leader's proposal is one echo of the quorum. Raises `LookupError` without a lock."""
        node = self.nodes[node_id]
        # Above 12 nodes, a collector receives the echoes and sends their lock. A smaller cluster's
        # leader only repeats single locks.
        if len(self.nodes) > 12:
            if node.events["lock_sent"].get(height):
                return node.get_event("lock_sent", height)[0]
            return node.get_covering_time("lock_received", height)
        quorum_size = len(self.nodes) - (len(self.nodes) - 1) // 3
        echoes = node.list_arrivals("echo", height, node_id)
        return max(echoes[quorum_size - 2][0], self.get_proposal_time(node_id, height))

    def list_commit_points(self, origin_id: int, entry: int) -> list[tuple[str, float, Trace]]:
        """The steps in the cluster, through the vote that completed the origin's certificate."""
        origin = self.nodes[origin_id]
        height = origin.get_event("ordered", entry)[1]
        leader = self.nodes[self.leader_ids[height]]
        sent_ms, commit_ms = (
            origin.get_event("batch_sent", entry)[0],
            origin.get_covering_time("committed", height),
        )
        votes = origin.list_arrivals("vote", height, origin_id)
        vote_ms, voter_id = votes[bisect_right(votes, (commit_ms, 0)) - 1]
        voter = self.nodes[voter_id]
        requested_ms = voter.get_covering_time("vote_requested", height)
        request_ms, call_id = origin.get_event("request_read", entry)
        return [
            ("Hop to the origin, and its next turn", request_ms, origin),
            ("The origin verifies and batches", sent_ms, origin),
            (
                "Hop to the leader, which verifies",
                sent_ms if leader is origin else leader.get_event("batch_verified", entry)[0],
                leader,
            ),
            ("Wait for a proposal", leader.get_event("proposal_sent", height)[0], leader),
            ("Hop to the voter", self.get_proposal_time(voter_id, height), voter),
            ("The last batch, and validation", voter.get_event("validated", height)[0], voter),
            ("Log write", voter.get_durable_time(height), voter),
            (
                "Wait for the lock",
                min(self.get_lock_time(voter_id, height), requested_ms) if voter.has_locks() else 0,
                voter,
            ),
            ("Wait for the previous vote", requested_ms, voter),
            ("Counter write", voter.get_covering_time("vote_sent", height), voter),
            ("Hop of the vote", vote_ms, origin),
            ("The certificate, or the origin's own copy", commit_ms, origin),
            ("Index", origin.get_covering_time("indexed", height), origin),
            ("The origin's reply", origin.get_reply_time(call_id, height), origin),
        ]

    def follow_entry(self, generator: Trace, entry: int) -> list[Step]:
        """The steps add up to the entry's latency."""
        end_ms, latency_us = generator.get_event("completed", entry)
        sends = generator.list_events("request_sent", entry)
        points = [("The client queues, groups and signs", sends[0][0], generator)]
        try:
            read_ms, origin_id = generator.get_event("response_read", entry)
            resent_ms = next(time_ms for time_ms, node_id in sends if node_id == origin_id)
            points += [
                ("Wait before a hedge or a move", resent_ms, self.nodes[sends[0][1]]),
                *self.list_commit_points(origin_id, entry),
                ("Hop to the client, and its next turn", read_ms, generator),
            ]
        except (LookupError, StopIteration):
            points.append(("Answered from another node's batch", end_ms, self.nodes[sends[0][1]]))
        steps, start_ms, host = [], end_ms - latency_us / 1000, generator.host
        for name, time_ms, trace in [*points, ("The client verifies", end_ms, generator)]:
            steps.append(
                Step(name, start_ms, min(max(start_ms, time_ms), end_ms), (host, trace.host))
            )
            start_ms = steps[-1].end_ms
            host = generator.host if name.startswith("Wait before") else trace.host
        return steps

    def iter_entries(self, start_ms: float, end_ms: float) -> Iterator[list[Step]]:
        """The sampled entries that arrived at their client in this interval."""
        for generator in self.generators:
            for entry, ((time_ms, latency_us), *_) in generator.events["completed"].items():
                if start_ms <= time_ms - latency_us / 1000 < end_ms:
                    yield self.follow_entry(generator, entry)

    def iter_phases(self, start_ms: float, end_ms: float) -> Iterator[tuple[str, dict[str, float]]]:
        """For each phase of a sampled batch or a block, the time until each host finished it."""
        for origin in self.nodes.values():
            for entry in origin.events["batch_sent"]:
                sent_ms = origin.get_event("batch_sent", entry)[0]
                times_ms = {
                    it.host: event[0] - sent_ms
                    for it in self.nodes.values()
                    for event in it.list_events("batch_verified", entry)[:1]
                }
                if start_ms <= sent_ms < end_ms and len(times_ms) == len(self.nodes) - 1:
                    yield "Batch verified, from its sending", times_ms | {origin.host: 0}
        for height, leader_id in self.leader_ids.items():
            proposed_ms = self.get_proposal_time(leader_id, height)
            if not start_ms <= proposed_ms < end_ms:
                continue
            phases: dict[str, dict[str, float]] = defaultdict(dict)
            for node_id, node in self.nodes.items():
                try:
                    for name, time_ms in self.iter_block_times(node_id, height):
                        phases[name][node.host] = time_ms - proposed_ms
                except LookupError:
                    continue
            # A node that has fallen behind skips the phases of the blocks that it fetches.
            skipped_ms = dict.fromkeys((it.host for it in self.nodes.values()), float("inf"))
            yield from ((name, skipped_ms | times_ms) for name, times_ms in phases.items())

    def iter_block_times(self, node_id: int, height: int) -> Iterator[tuple[str, float]]:
        node = self.nodes[node_id]
        yield "Proposal received, from its sending", self.get_proposal_time(node_id, height)
        yield "Block validated", node.get_event("validated", height)[0]
        yield "Log durable", node.get_durable_time(height)
        if node.has_locks():
            yield "Locked", self.get_lock_time(node_id, height)
        yield "Voted", node.get_covering_time("vote_sent", height)
        yield "Committed", node.get_covering_time("committed", height)
        yield "Clients answered", node.get_covering_time("answered", height)
