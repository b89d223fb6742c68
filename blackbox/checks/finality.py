"""P1, P3, P5 and P6: what is final, when, and what fork choice builds on."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from ..encoding import hash_header
from .record import Maximum, Outage, Record, describe_call

MAX_UNVERIFIED_TIP_SHARE = 0.02
STALL_TIMEOUT_S = 15
PAUSE_REPORT_TIMEOUT_S = 7  # R4's 4 s, plus 3 s for a block to be mined and polled


def check_monotonic_finality(record: Record) -> Iterator[str]:
    """Unless its disk was replaced, a node never reports less than it reported before."""
    samples = defaultdict(list)
    for call, height in record.height_reports:
        samples[call["node"], record.get_disk_generation(call)].append((call["end"], height))
    maxima = defaultdict(lambda: Maximum([]), {key: Maximum(samples[key]) for key in samples})
    for node, reports in record.node_heights.items():
        for call, height in reports:
            previous = maxima[node, record.get_disk_generation(call)].get_value_before(
                call["start"]
            )
            if height < previous:
                yield f"checkpoint_height fell from {previous} to {height}: {describe_call(call)}"


def check_final_blocks(record: Record) -> Iterator[str]:
    """Everything that any node ever reported final is on the one certified chain."""
    for call, status in record.iter_results("getStatus"):
        checkpoint = record.checkpoints.get(status["checkpoint_height"], {})
        reported = status["checkpoint_hash"], status["finalized_hash"], status["finalized_height"]
        if reported != tuple(map(checkpoint.get, ("hash", "pivot_hash", "pivot_height"))):
            yield f"the status {reported} has no certificate: {describe_call(call)}"
    newest = record.checkpoints[max(record.checkpoints)]
    pivot_chain = {0: newest["chain_id"]}
    block_hash = newest["pivot_hash"]
    for height in range(newest["pivot_height"], 0, -1):
        pivot_chain[height] = block_hash
        block_hash = record.headers[block_hash]["parent_hash"]
    for call, block in record.iter_results("getBlock"):
        if block["height"] and hash_header(block) != block["hash"]:
            yield f"hash is not the header's hash: {describe_call(call)}"
        is_final_pivot = block["is_final"] and block["is_pivot"]
        if is_final_pivot and pivot_chain.get(block["height"]) != block["hash"]:
            yield f"final pivot block {block['hash']} was reverted: {describe_call(call)}"
        if call["params"]["block"] == "finalized" and not is_final_pivot:
            yield f"the finalized block is not final: {describe_call(call)}"


def check_pivot_ancestry(record: Record) -> Iterator[str]:
    for parent, child in itertools.pairwise(record.checkpoints.values()):
        height, pivot_hash = child["height"], child["pivot_hash"]
        if record.find_ancestor(pivot_hash, parent["pivot_height"]) != parent["pivot_hash"]:
            yield f"the pivot of checkpoint {height} does not descend from its parent's pivot"
        if pivot_hash == parent["pivot_hash"]:
            if child["required_block"] == parent["required_block"]:
                yield f"checkpoint {height} repeats a pivot and its required_block"
        elif record.headers[pivot_hash]["height"] != child["pivot_height"]:
            yield f"checkpoint {height} has a wrong pivot_height"


def check_proof_of_work(record: Record) -> Iterator[str]:
    target = (2**64 - 1) // record.run["parameters"]["difficulty"]
    for block_hash, header in record.headers.items():
        if header["height"] and int(block_hash[2:18], 16) > target:
            yield f"block {block_hash} misses the work target"


def check_tips(record: Record) -> Iterator[str]:
    statuses = list(record.iter_results("getStatus"))
    unverified_count = 0
    for call, status in statuses:
        ancestor = record.find_ancestor(status["tip_hash"], status["finalized_height"])
        unverified_count += ancestor is None
        if ancestor not in (None, status["finalized_hash"]):
            yield f"tip {status['tip_hash']} does not extend the checkpoint: {describe_call(call)}"
    if unverified_count > MAX_UNVERIFIED_TIP_SHARE * len(statuses):
        yield f"{unverified_count} of {len(statuses)} tips lack recorded headers"


def check_confirmation_delay(record: Record) -> Iterator[str]:
    """Measure from the pivot's timestamp and, on the recorder's clock alone, from signing."""
    for height, checkpoint in record.checkpoints.items():
        if checkpoint["pivot_height"]:
            final_time = record.network_height.get_first_time(height)
            age_s = final_time - record.get_mining_time(checkpoint["pivot_hash"])
            if age_s < record.delay_s - record.clock_tolerance_s:
                yield f"checkpoint {height} was final {age_s:.3f} s after its pivot was mined"
    for transaction_hash, transfer in record.transfers.items():
        if deposit := record.deposits.get(transaction_hash):
            final_time = record.network_height.get_first_time(deposit["checkpoint_height"])
            if (age_s := final_time - transfer["time"]) < record.delay_s:
                yield f"transfer {transaction_hash} was final {age_s:.3f} s after it was signed"


def check_quorum_availability(record: Record) -> Iterator[str]:
    """A checkpoint that became eligible and final within a fault had a connected quorum."""
    for outage, (height, checkpoint) in itertools.product(
        record.outages, record.checkpoints.items()
    ):
        if not checkpoint["pivot_height"]:
            continue
        eligible_time = record.get_mining_time(checkpoint["pivot_hash"]) + record.delay_s
        if (
            outage.start + record.clock_tolerance_s < eligible_time
            and record.network_height.get_first_time(height) < outage.end
            and not any(record.has_quorum(n, height) for n in record.list_connected_sets(outage))
        ):
            yield f"checkpoint {height} became final without a quorum during {outage.name}"


def is_quorum_lost(record: Record, outage: Outage) -> bool:
    height = record.network_height.get_value_before(outage.end) + 1
    return not any(record.has_quorum(n, height) for n in record.list_connected_sets(outage))


def check_pause(record: Record) -> Iterator[str]:
    """Without a quorum, mining continues and the nodes report the pause."""
    for outage in record.outages:
        nodes = set().union(*record.list_connected_sets(outage))
        is_long = outage.end - outage.start > record.delay_s + PAUSE_REPORT_TIMEOUT_S
        if len(nodes) > 1 and is_long and is_quorum_lost(record, outage):
            statuses = record.list_statuses(outage, nodes)
            mining_times = [
                record.get_mining_time(status["tip_hash"])
                for status in statuses
                if status["tip_hash"] in record.headers
            ]
            if max(mining_times, default=0) < (outage.start + outage.end) / 2:
                yield f"no block was mined in the second half of {outage.name}"
            if all(status["finality"] != "paused" for status in statuses):
                yield f"no node reported paused during {outage.name}"


def check_progress(record: Record) -> Iterator[str]:
    """Finality never stalls for `STALL_TIMEOUT_S` plus the delay while a quorum is connected."""
    samples = [(record.run["start_time"], 0), *record.network_height.samples[1:]]
    samples.append((max(call["end"] for call in record.calls), 0))
    for (start, height), (end, _) in itertools.pairwise(samples):
        if end - start <= record.delay_s + STALL_TIMEOUT_S:
            continue
        # Faults that overlap the gap are taken together; with no quorum left, they excuse it.
        outages = [item for item in record.outages if item.start < end and start < item.end]
        groups = [record.nodes]
        for outage in outages:
            groups = [a & b for a in groups for b in record.list_connected_sets(outage)]
        next_height = min(height + 1, max(record.checkpoints))
        if not any(record.has_quorum(group, max(next_height, 1)) for group in groups):
            start = max(outage.end + outage.margin_s for outage in outages)
        if end - start > record.delay_s + STALL_TIMEOUT_S:
            yield f"no checkpoint after height {height} for {end - start:.1f} s with a quorum"
