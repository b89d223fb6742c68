"""A run's events, indexed for the checks."""

import bisect
import gzip
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from ..encoding import Json, build_genesis_checkpoint, hash_checkpoint, hash_header
from ..run import FORMAT_VERSION

HOST_CLOCK_TOLERANCE_S = 0.25
EXTERNAL_KINDS = ("power_loss", "kill", "pause", "partition")
RECEIPT_FIELDS = ("transaction_hash", "sender", "recipient", "amount", "memo")


def load_events(directories: list[Path]) -> list[Json]:
    events: list[Json] = []
    for directory in directories:
        for path in sorted([*directory.glob("*.jsonl"), *directory.glob("*.jsonl.gz")]):
            with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
                events += map(json.loads, file)
    return events


def describe_call(call: Json) -> str:
    params = json.dumps(call["params"])[:140]
    return f"node {call['node']}, {call['method']} {params} at {call['start']:.3f}"


@dataclass
class Outage:
    """A fault that was in force from `start` to `end`, and not more than `margin_s` outside."""

    name: str
    kind: str
    sides: list[set[int]]  # the affected nodes; for a partition, one set per side
    start: float
    end: float
    margin_s: float
    plan: Json

    @property
    def nodes(self) -> set[int]:
        return set().union(*self.sides)

    def contains_call(self, call: Json) -> bool:
        return bool(self.start < call["start"] and call["end"] < self.end)


class Maximum:
    """The greatest of the values that were observed before a given time."""

    def __init__(self, samples: list[tuple[float, int]]) -> None:
        self.samples = [(-math.inf, 0)]
        for time, value in sorted(samples):
            if value > self.samples[-1][1]:
                self.samples.append((time, value))

    def get_value_before(self, time: float) -> int:
        return self.samples[bisect.bisect_left(self.samples, (time, 0)) - 1][1]

    def get_first_time(self, value: int) -> float:
        index = bisect.bisect_left(self.samples, value, key=lambda sample: sample[1])
        return self.samples[index][0] if index < len(self.samples) else math.inf


class Record:
    def __init__(self, events: list[Json], external_faults: list[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        if [event["version"] for event in self.events["run"]] != [FORMAT_VERSION]:
            raise SystemExit(f"expected one history.jsonl.gz of version {FORMAT_VERSION}")
        self.run = self.events["run"][0]
        self.external_faults = external_faults
        self.calls = self.events["call"]
        self.nodes = set(range(len(self.run["nodes"])))
        self.delay_s: float = self.run["parameters"]["confirmation_delay_ms"] / 1000
        self.clock_tolerance_s = 0.0 if self.run["is_local"] else HOST_CLOCK_TOLERANCE_S
        self.transfers = {item["transaction_hash"]: item for item in self.events["transfer"]}
        self.withdrawal_hashes = {
            key for item in self.events["withdrawal"] for key in item["hashes"]
        }

    def iter_results(self, *methods: str) -> Iterator[tuple[Json, Any]]:
        for call in self.calls:
            if "result" in call and call["method"].removeprefix("pawl_") in methods:
                yield call, call["result"]

    @cached_property
    def certificates(self) -> list[tuple[Json, Json]]:
        """Every certificate in any response, with its call."""
        found = list(self.iter_results("getCertificate", "subscribeCertificates"))
        for call, result in self.iter_results("getCertificates"):
            found += [(call, certificate) for certificate in result]
        for call, result in self.iter_results("getCheckpoints"):
            found += [(call, entry["certificate"]) for entry in result["checkpoints"]]
        for call, result in self.iter_results("getDepositProof"):
            found.append((call, result["certificate"]))
        return found

    @cached_property
    def checkpoints(self) -> dict[int, Json]:
        """One checkpoint per height, with its `hash`. Another check shows that it is unique."""
        genesis = build_genesis_checkpoint(self.run["committee"])
        chain = {0: genesis | {"hash": hash_checkpoint(genesis)}}
        for _, item in self.certificates:
            checkpoint = item["checkpoint"]
            chain.setdefault(checkpoint["height"], checkpoint | {"hash": item["checkpoint_hash"]})
        return dict(sorted(chain.items()))

    @cached_property
    def committees(self) -> dict[int, Json]:
        records = [page["committee"] for _, page in self.iter_results("getCheckpoints")]
        served = {committee["term"]: committee for committee in records if committee}
        return served | {0: self.run["committee"]}

    def get_committee(self, height: int) -> Json:
        return self.committees[(height - 1) // self.run["parameters"]["term_length"]]

    def has_quorum(self, nodes: set[int], height: int) -> bool:
        committee = self.get_committee(height)
        keys = {self.run["nodes"][node]["public_key"] for node in nodes}
        seats = sum(item["seats"] for item in committee["members"] if item["public_key"] in keys)
        return bool(3 * seats > 2 * len(committee["seat_holders"]))

    @cached_property
    def headers(self) -> dict[str, Json]:
        """The recorded headers by their recomputed hashes."""
        headers = [block for _, block in self.iter_results("getBlock")]
        headers += [header for _, page in self.iter_results("getHeaders") for header in page]
        return {hash_header(header): header for header in headers}

    def get_mining_time(self, block_hash: str) -> float:
        return float(self.headers[block_hash]["timestamp_ms"] / 1000)

    def find_ancestor(self, block_hash: str, height: int) -> str | None:
        """Return the first block at or below `height`, or None if a header was not recorded."""
        while block_hash != self.run["committee"]["chain_id"]:
            if (header := self.headers.get(block_hash)) is None:
                return None
            if header["height"] <= height:
                break
            block_hash = header["parent_hash"]
        return block_hash

    @cached_property
    def receipts(self) -> dict[int, list[Json]]:
        receipts = {
            entry["certificate"]["checkpoint"]["height"]: list(entry["receipts"])
            for _, page in self.iter_results("getCheckpoints")
            for entry in page["checkpoints"]
        }
        for call, page in self.iter_results("getReceipts"):
            receipts[call["params"]["height"]][call["params"]["index"] :] = page
        return receipts

    @cached_property
    def ledger(self) -> list[Json]:
        """The final transfers in order, in the form of feed entries."""
        return [
            {field: receipt[field] for field in RECEIPT_FIELDS}
            | {"checkpoint_height": height, "index": index}
            | {"certified_time_ms": self.checkpoints[height]["time_ms"]}
            for height, receipts in sorted(self.receipts.items())
            for index, receipt in enumerate(receipts)
        ]

    @cached_property
    def deposits(self) -> dict[str, Json]:
        return {deposit["transaction_hash"]: deposit for deposit in self.ledger}

    @cached_property
    def height_reports(self) -> list[tuple[Json, int]]:
        """Every call that shows a checkpoint height to be final on its node."""
        reports = [(call, item["checkpoint"]["height"]) for call, item in self.certificates]
        for call in self.calls:
            if isinstance(result := call.get("result"), dict) and result.get("checkpoint_height"):
                reports.append((call, result["checkpoint_height"]))
        return reports

    @cached_property
    def network_height(self) -> Maximum:
        return Maximum([(call["end"], height) for call, height in self.height_reports])

    @cached_property
    def node_heights(self) -> dict[int, list[tuple[Json, int]]]:
        """Per node, every call that states the node's current checkpoint height."""
        heights: dict[int, list[tuple[Json, int]]] = {node: [] for node in self.nodes}
        for call, result in self.iter_results("getStatus", "getDeposits", "getCheckpoints"):
            heights[call["node"]].append((call, result["checkpoint_height"]))
        return heights

    def get_disk_generation(self, call: Json, field: str = "disk") -> int:
        """Count the replacements of the node's `field` (disk or guard) before `call` ended."""
        return sum(
            outage.plan.get(field, "same") != "same"
            and call["node"] in outage.nodes
            and outage.end < call["end"]
            for outage in self.outages
        )

    def select_host_nodes(self, hosts: list[int]) -> set[int]:
        return {node for node in self.nodes if self.run["nodes"][node]["host_index"] + 1 in hosts}

    @cached_property
    def outages(self) -> list[Outage]:
        outages = []
        for event in self.events["fault"]:
            plan, nodes = self.run["scenario"]["faults"][event["index"]], set(event["nodes"])
            sides = [nodes, self.nodes - nodes] if plan["kind"] == "partition" else [nodes]
            tolerance_s = self.clock_tolerance_s
            start, end = event["start"] + tolerance_s, event["end"] - tolerance_s
            name = f"fault {event['index']} ({plan['kind']} of nodes {event['nodes']})"
            outages.append(Outage(name, plan["kind"], sides, start, end, 1, plan | event))
        for index, fault in enumerate(self.external_faults):
            if (kind := fault["kind"]) not in EXTERNAL_KINDS:
                raise SystemExit(f"external fault {index}: kind must be one of {EXTERNAL_KINDS}")
            host_sides = fault["sides"] if kind == "partition" else [fault["hosts"]]
            sides = [self.select_host_nodes(hosts) for hosts in host_sides]
            if not all(sides) or (kind == "partition" and set().union(*sides) != self.nodes):
                raise SystemExit(
                    f"external fault {index}: every side needs a node, and a partition every node"
                )
            error_s = fault.get("time_error_s", 1)
            start, end = fault["start"] + error_s, fault["end"] - error_s
            name = f"external fault {index} ({kind})"
            outages.append(Outage(name, kind, sides, start, end, 2 * error_s, fault))
        return outages

    def list_connected_sets(self, outage: Outage) -> list[set[int]]:
        """Return the sets of running nodes that `outage` leaves able to communicate."""
        return outage.sides if outage.kind == "partition" else [self.nodes - outage.nodes]

    def list_statuses(self, outage: Outage, nodes: set[int]) -> list[Json]:
        return [
            status
            for call, status in self.iter_results("getStatus")
            if call["node"] in nodes and outage.contains_call(call)
        ]
