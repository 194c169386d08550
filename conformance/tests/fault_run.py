"""Ages a ledger beyond the keys' retention, and records its clients during seeded faults.

Each step waits for a number of responses, so a slow machine runs the same faults.
"""

import base64
import itertools
import json
import random
import shutil
import signal
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fault_cluster import CLIENT_TIMEOUT, NODE_IDS, FaultCluster, wait_until

from conformance.encoding import Json
from conformance.follower import follow_inbox
from conformance.interfaces import CommandLine, Gateway
from conformance.operations import Identity, Response, record_operation
from conformance.verifier import parse_time
from conformance.worker import PAYLOAD_PREFIX, Worker

MEMBER_IDS = [0, 1, 2]
SUSPENDED_MEMBER_ID = 2
AGE_S = 220 * 3600
"""Keys count for 7 days, and nodes forget them after 8 to 9."""
AGING_STEP_S = 590
"""An interval of over 10 minutes between two blocks does not age the keys."""
AGED_KEYS = [f"aged-{hour}" for hour in range(AGE_S // 3600)]
FINAL_PAYLOAD = "final"
OUTAGE_S = 1


def create_entry(key: str, variant: str = "") -> Json:
    payload = base64.b64encode(PAYLOAD_PREFIX + f"{key} {variant}".encode()).decode()
    return {"payload_base64": payload, "recipients": [0, 1], "idempotency_key": key}


@dataclass
class Client:
    identity: Identity
    interface: CommandLine | Gateway
    path: Path

    def send_request(self, **request: Json) -> Response:
        with self.path.open("ab") as file:
            return record_operation(file, self.identity, request, self.interface.execute_request)

    def append_entries(self, entries: list[Json]) -> Response:
        return self.send_request(kind="append_once", entries=entries)

    def commit_entry(self, entry: Json) -> float:
        """Appends `entry`, and returns the Unix time of its receipt."""
        response = self.append_entries([entry])
        assert response.status == "succeeded", response.message
        return parse_time(json.loads(response.lines[0])["recorded_at"]) / 1000


class FaultRun:
    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster, self.seed, self.random = cluster, seed, random.Random(seed)
        self.must_stop, self.has_failed = threading.Event(), threading.Event()
        self.tasks: list[Future[None]] = []
        self.progress_counts: Counter[str] = Counter()
        self.wrong_clocks_end_s = 0.0
        self.outages: list[tuple[float, float]] = []

    def create_client(self, name: str, member_id: int, interface: Gateway | None = None) -> Client:
        """Without an `interface`, a `name` that ends in "gateway" starts one."""
        cluster = self.cluster
        members = tomllib.loads((cluster.directory / "cluster.toml").read_text())["members"]
        client: CommandLine | Gateway
        if interface or name.endswith("gateway"):
            client, kind = interface or cluster.create_gateway(name, member_id), "gateway"
        else:
            cli, kind = cluster.create_client_directory(name, member_id), "cli"
            client = CommandLine(cli, "key", cli.cluster_directory / "checkpoint", CLIENT_TIMEOUT)
        identity = Identity(member_id, members[member_id]["key"], kind)
        path = cluster.directory / f"{name}.operations"
        return Client(identity, client, path)

    def age_ledger(self, client: Client) -> None:
        """Moves the nodes' clocks to the true time, and appends one of `AGED_KEYS` per hour."""
        step_entries = (
            create_entry(f"step-{it}") | {"recipients": [7]} for it in itertools.count()
        )
        ledger_time_s = time.time() - AGE_S
        with self.cluster.move_clocks() as set_offset:
            for hour, key in enumerate(AGED_KEYS):
                while (offset_s := int(ledger_time_s - time.time())) < 3600 * hour - AGE_S:
                    set_offset(offset_s + AGING_STEP_S)
                    ledger_time_s = max(ledger_time_s, client.commit_entry(next(step_entries)))
                set_offset(offset_s + AGING_STEP_S)
                ledger_time_s = max(ledger_time_s, client.commit_entry(create_entry(key)))
        start_s = time.time()
        wait_until(lambda: client.commit_entry(next(step_entries)) > start_s, "the time is true")
        self.wrong_clocks_end_s = time.time()
        entries = [create_entry(AGED_KEYS[0])]
        wait_until(lambda: client.append_entries(entries).repeat_count == 0, "a key has expired")

    def race_for_keys(self, clients: list[Client]) -> None:
        """All clients send the same new, recent and aged keys at once, a few with other bytes."""
        generator = random.Random(self.seed)
        with ThreadPoolExecutor(len(clients)) as executor:
            for index, _ in enumerate(iter(self.must_stop.is_set, True)):
                keys = [f"race-{it}" for it in range(3 * index, 3 * index + 5)]
                # The first third of the aged keys is 6 to 9 days old.
                keys += generator.sample(AGED_KEYS[: len(AGED_KEYS) // 3], 2)
                requests = [
                    [
                        create_entry(key, "changed" * (generator.random() < 0.03))
                        for key in generator.sample(keys, len(keys))
                    ]
                    for _ in clients
                ]
                responses = list(executor.map(Client.append_entries, clients, requests))
                self.progress_counts["races"] += any(it.status != "unknown" for it in responses)

    def send_random_requests(self, client: Client) -> None:
        def execute_request(request: Json) -> Response:
            response = client.interface.execute_request(request)
            self.progress_counts[client.path.stem] += response.status != "unknown"
            return response

        steps = iter(lambda: self.must_stop.wait(0.02), True)
        Worker(client.identity, execute_request, MEMBER_IDS).record_operations(client.path, steps)

    def wait_for_progress(self) -> None:
        """Waits for two more races and two more responses to each worker."""
        counts = self.progress_counts.copy()
        self.wait_for_tasks(
            lambda: all(self.progress_counts[name] >= count + 2 for name, count in counts.items()),
            f"all of {counts} have grown",
        )

    def wait_for_tasks(self, condition: Callable[[], object], description: str) -> None:
        """Like `wait_until`, and raises the exception of a client's thread."""

        def check_condition() -> object:
            is_met = condition()
            for task in filter(Future.done, self.tasks):
                task.result()
            return is_met

        wait_until(check_condition, description)

    def select_nodes(self, count: int) -> list[int]:
        """The leader, and nodes that the seed selects."""
        leader_id = self.cluster.get_leader_id()
        offsets = [0, *self.random.sample(NODE_IDS[1:], count - 1)]
        return [(leader_id + offset) % len(NODE_IDS) for offset in offsets]

    def restart_two_nodes(self, deleted_path: str | None = None) -> None:
        self.cluster.kill_processes(node_ids := self.select_nodes(2))
        for node_id in node_ids if deleted_path else []:
            shutil.rmtree(self.cluster.directory / f"nodes/{node_id}/{deleted_path}")
        self.wait_for_progress()
        self.cluster.start_nodes(node_ids)

    def pause_two_nodes(self) -> None:
        self.cluster.send_signals(self.select_nodes(2), signal.SIGSTOP)
        self.wait_for_progress()

    def cause_outage(self, node_count: int) -> None:
        self.cluster.kill_processes(node_ids := self.select_nodes(node_count))
        start_s = time.time()
        time.sleep(OUTAGE_S)
        self.outages.append((start_s, time.time()))
        self.cluster.start_nodes(node_ids)

    def restart_gateways(self) -> None:
        self.cluster.kill_processes(names := ["first-gateway", "recipient-gateway"])
        for name in names:
            self.cluster.start_gateway(name)

    def suspend_member(self) -> None:
        self.cluster.change_configuration("--suspend", f"member:{SUSPENDED_MEMBER_ID}")
        self.wait_for_progress()
        self.cluster.change_configuration("--resume", f"member:{SUSPENDED_MEMBER_ID}")

    def shrink_committee(self) -> None:
        """Two nodes become standby nodes and voters again, so `max_faulty` falls and rises."""
        node_ids = self.select_nodes(2)
        self.cluster.change_configuration("--max-faulty=1", *(f"--demote={it}" for it in node_ids))
        self.wait_for_progress()
        self.cluster.wait_until_ready()
        self.cluster.change_configuration("--max-faulty=2", *(f"--promote={it}" for it in node_ids))

    def inject_faults(self, cycle_count: int, idle_clients: list[Client], payer: Client) -> None:
        """Each cycle has every fault once. The idle clients send requests only at its end."""
        faults: dict[str, Callable[[], None]] = {
            "restart": self.restart_two_nodes,
            "lost index": lambda: self.restart_two_nodes("data/index"),
            "lost data": lambda: self.restart_two_nodes("data"),
            "pause": self.pause_two_nodes,
            "outage of 3 nodes": lambda: self.cause_outage(3),
            "outage of all nodes": lambda: self.cause_outage(len(NODE_IDS)),
            "gateways": self.restart_gateways,
            "suspension": self.suspend_member,
            "smaller committee": self.shrink_committee,
        }
        for cycle_index in range(cycle_count):
            for name in self.random.sample(list(faults), len(faults)):
                print(f"{time.time():.3f}: seed {self.seed}, cycle {cycle_index}: {name}")
                faults[name]()
                self.cluster.wait_until_ready()
                self.wait_for_progress()
            self.wake_idle_clients(idle_clients, payer, f"idle-{cycle_index}")

    def wake_idle_clients(self, clients: list[Client], payer: Client, key: str) -> None:
        """The first request of each concerns an entry of an epoch that it does not know."""
        entry = create_entry(key) | {"reference": key}
        payer.commit_entry(entry)
        requests = [
            {"kind": "append_once", "entries": [entry]},
            {"kind": "inbox", "from": 0},
            {"kind": "find", "reference": key},
        ]
        for client, request in zip(clients, itertools.cycle(requests)):
            response = client.send_request(**request)
            assert response.status == "succeeded", (client.path.stem, response.message)

    @contextmanager
    def run_tasks(self, tasks: Iterable[Callable[[], None]]) -> Iterator[None]:
        with ThreadPoolExecutor(32) as executor:
            self.tasks = [executor.submit(task) for task in tasks]
            try:
                yield
            except BaseException:
                # The clients' requests end with the processes.
                self.must_stop.set()
                self.has_failed.set()
                self.cluster.close()
                raise

    def record_clients(self, cycle_count: int) -> None:
        self.cluster.set_clock_offset(NODE_IDS, -AGE_S)
        self.cluster.start_nodes(NODE_IDS)
        self.cluster.wait_until_ready()
        names = "first-gateway", "second-gateway", "racing-cli"
        racers = [self.create_client(name, 0) for name in names]
        payer = self.create_client("payer", 0)
        names = tuple(f"idle-{index}-{kind}" for kind in ("gateway", "cli") for index in range(3))
        idle_clients = [self.create_client(name, 0) for name in names]
        self.wake_idle_clients(idle_clients, payer, "idle")
        self.age_ledger(racers[1])

        workers = [self.create_client("recipient-gateway", 1)]
        workers += [self.create_client(f"worker-{it}", it) for it in MEMBER_IDS[1:]]
        gateway = workers[0].interface
        assert isinstance(gateway, Gateway)
        followers = self.create_client("pushed", 1, gateway), self.create_client("follower", 0)
        final_entry = create_entry(FINAL_PAYLOAD)
        self.progress_counts.update(dict.fromkeys(["races", *(it.path.stem for it in workers)], 0))
        tasks = [partial(self.race_for_keys, racers)]
        tasks += [partial(self.send_random_requests, it) for it in workers]
        tasks += [partial(self.follow_inbox, it, final_entry) for it in followers]
        with self.run_tasks(tasks):
            self.wait_for_progress()
            self.inject_faults(cycle_count, idle_clients, payer)
            self.must_stop.set()
            payer.commit_entry(final_entry)
            self.wait_for_tasks(lambda: all(it.done() for it in self.tasks), "all clients end")
        self.cluster.wait_for_complete_copies()

    def follow_inbox(self, client: Client, final_entry: Json) -> None:
        payload = final_entry["payload_base64"]
        steps = iter(lambda: self.has_failed.wait(0.1), True)
        follow_inbox(client.identity, client.interface, client.path, payload, steps)
