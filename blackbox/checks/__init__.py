"""Runs every `check_*` function. Each yields one message per violation."""

import math
from collections import Counter
from collections.abc import Callable, Iterator

from ..encoding import Json
from . import certificates, commands, deposits, evidence, finality
from .record import Record

CHECKS: dict[str, Callable[[Record], Iterator[str]]] = {
    name.removeprefix("check_"): function
    for module in (certificates, finality, deposits, commands, evidence)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def list_violations(name: str, record: Record) -> list[str]:
    violations: list[str] = []
    try:
        violations.extend(CHECKS[name](record))
    except (LookupError, TypeError, ValueError) as error:
        violations.append(f"the record is incomplete or malformed: {error!r}")
    return violations


def measure_run(record: Record) -> Json:
    """The wait is from signing until any node reports the checkpoint, minus the delay."""
    waits = sorted(
        record.network_height.get_first_time(
            record.deposits.get(key, {}).get("checkpoint_height", math.inf)
        )
        - transfer["time"]
        - record.delay_s
        for key, transfer in record.transfers.items()
        if transfer["role"] == "deposit"
    )
    staleness = [
        deposits.measure_staleness(record, call, height)
        for call, height in deposits.iter_negative_answers(record)
    ]
    roles = Counter(
        "withdrawal"
        if key in record.withdrawal_hashes
        else record.transfers.get(key, {}).get("role", "funding")
        for key in record.deposits
    )
    return {
        "call_count": len(record.calls),
        "deposit_count": len(waits),
        "final_transfer_counts": roles,
        "withdrawal_attempt_count": len(record.events["withdrawal"]),
        "checkpoint_count": max(record.checkpoints),
        "handoff_count": len(record.committees) - 1,
        "fault_count": len(record.outages),
        "excess_wait_s": {
            name: round(wait, 2) if math.isfinite(wait := waits[int(share * len(waits))]) else None
            for name, share in (("p50", 0.5), ("p99", 0.99))
            if waits
        },
        "stale_negative_answer_count": sum(value > 0 for value in staleness),
        "max_staleness_s": round(max([0, *staleness]), 1),
    }


def build_report(record: Record) -> Json:
    violations = {name: list_violations(name, record) for name in CHECKS}
    return {
        "passed": not any(violations.values()),
        "check_count": len(CHECKS),
        "violations": {
            name: {"count": len(messages), "examples": messages[:5]}
            for name, messages in violations.items()
            if messages
        },
    } | measure_run(record)
