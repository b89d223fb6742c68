"""Evidence that the faults and the load really happened."""

import itertools
import signal
from collections.abc import Iterator

from .finality import is_quorum_lost
from .record import Outage, Record

MIN_LOAD_SHARE = 0.9
REQUIRED_METHODS = (
    "getStatus getBlock getCertificate getCertificates getDeposits getDepositProof getTransaction "
    "getAccount sendTransaction subscribeDeposits subscribeCertificates"
).split()


def find_downtime_defects(record: Record, outage: Outage) -> Iterator[str]:
    for node in outage.nodes:
        calls = [call for call in record.calls if call["node"] == node]
        failures = [call for call in calls if "failure" in call]
        if any("failure" not in call and outage.contains_call(call) for call in calls):
            yield f"node {node} answered during the fault"
        if not any(call["start"] < outage.end and outage.start < call["end"] for call in failures):
            yield f"no call to node {node} failed"
        if not any("result" in call and call["start"] > outage.end for call in calls):
            yield f"node {node} did not answer afterwards"
        starts = [event["start"] for event in record.events["node_start"] if event["node"] == node]
        if outage.kind != "pause" and max(starts, default=0) < outage.start:
            yield f"node {node} was not restarted"


def find_partition_defects(record: Record, outage: Outage) -> Iterator[str]:
    if outage.plan.get("stalled_chunk_count") == 0:
        yield "the proxies stalled no traffic"
    statuses = [record.list_statuses(outage, side) for side in outage.sides]
    new_tips = [
        {
            status["tip_hash"]
            for status in side
            if status["tip_hash"] in record.headers
            and record.get_mining_time(status["tip_hash"]) > outage.start + record.clock_tolerance_s
        }
        for side in statuses
    ]
    if any(left & right for left, right in itertools.combinations(new_tips, 2)):
        yield "a block crossed the partition"
    if not any(new_tips) and "stalled_chunk_count" not in outage.plan:
        yield "no side mined a block"
    if outage.plan.get("is_deep_fork"):
        private, public = (max(side, key=lambda item: item["tip_height"]) for side in statuses)
        if private["tip_height"] <= public["tip_height"]:
            yield f"the fork's height {private['tip_height']} is at most {public['tip_height']}"
        ancestor = record.find_ancestor(private["tip_hash"], public["finalized_height"])
        if ancestor in (None, public["finalized_hash"]):
            yield "the fork does not start below a certified checkpoint"
        if not any(
            result["status"] == "mined"
            and outage.contains_call(call)
            and record.transfers.get(call["params"]["transaction_hash"], {}).get("role")
            == "private"
            for call, result in record.iter_results("getTransaction")
        ):
            yield "the fork mined no double spend"


def check_fault_evidence(record: Record) -> Iterator[str]:
    for index, plan in enumerate(record.run["scenario"]["faults"]):
        events = [event for event in record.events["fault"] if event["index"] == index]
        if sorted(node for event in events for node in event["nodes"]) != plan["nodes"]:
            yield f"fault {index} was not injected on all of the nodes {plan['nodes']}"
    if not record.outages:
        yield "the run has no fault; pass externally injected ones with --faults"
    for outage in record.outages:
        is_partition = outage.kind == "partition"
        for defect in (find_partition_defects if is_partition else find_downtime_defects)(
            record, outage
        ):
            yield f"{outage.name}: {defect}"
        if outage.plan.get("breaks_quorum") and not is_quorum_lost(record, outage):
            yield f"{outage.name}: a quorum remained"


def check_processes(record: Record) -> Iterator[str]:
    for event in record.events["node_exit"]:
        # An external kill can reach a node before it reaches the supervisor.
        if event["exit_code"] != -signal.SIGKILL or not any(
            outage.kind in ("kill", "power_loss")
            and outage.plan in record.external_faults
            and event["node"] in outage.nodes
            and outage.start - outage.margin_s < event["time"] < outage.start + outage.margin_s
            for outage in record.outages
        ):
            yield f"node {event['node']} exited by itself with code {event['exit_code']}"
    for event in record.events["client_error"]:
        yield f"a client did not finish: {event['message']}"
    for node in record.nodes - {event["node"] for event in record.events["audit"]}:
        yield f"node {node} did not serve the whole chain at the end"


def check_coverage(record: Record) -> Iterator[str]:
    """No check passes for lack of input."""
    for method in REQUIRED_METHODS:
        if not any(record.iter_results(method)):
            yield f"no call of pawl_{method} succeeded"
    if len(record.committees) < 2:
        yield "the run has no handoff"
    if not record.events["withdrawal"]:
        yield "no withdrawal was attempted"
    scenario = record.run["scenario"]
    times = [item["time"] for item in record.transfers.values() if item["role"] == "deposit"]
    load_duration_s = record.run["start_time"] + scenario["duration_s"] - min(times)
    if len(times) < MIN_LOAD_SHARE * scenario["deposits_per_s"] * load_duration_s:
        yield f"only {len(times)} deposits were sent in {load_duration_s:.0f} s"
    for outage in record.outages:
        if not any(outage.start - 2 < time < outage.end for time in times):
            yield f"{outage.name} happened without load"
