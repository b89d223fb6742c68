"""The promises of `pawl wallet` and `pawl deposits`."""

import re
from collections import Counter
from collections.abc import Iterator

from ..commands import CREDIT_COLUMNS
from .record import Record

EXIT_MARGIN_S = 5  # below the 12 s without a quorum in the shortest scenario
NO_EFFECT_PATTERN = "nothing was sent|failed and has no effect|the node refused transaction"
OUTCOME_PATTERN = f"error: .*({NO_EFFECT_PATTERN}|may still take effect)"


def check_withdrawals(record: Record) -> Iterator[str]:
    """Each withdrawal is paid once, and each command's result is true and within its timeout."""
    payment_counts = Counter(deposit["memo"] for deposit in record.ledger)
    for memo in sorted({attempt["memo"] for attempt in record.events["withdrawal"]}):
        if payment_counts[memo] != 1:
            yield f"{memo} was paid {payment_counts[memo]} times"
    for attempt in record.events["withdrawal"]:
        name, stderr = f"{attempt['memo']} at {attempt['start']:.3f}", attempt["stderr"]
        is_paid = any(item in record.deposits for item in attempt["hashes"])
        if attempt["exit_code"] == 0:
            if not is_paid or not stderr.rstrip().endswith("is final."):
                yield f"{name}: exit status 0 without a final payment: {stderr}"
        elif attempt["exit_code"] != 1 or not re.search(OUTCOME_PATTERN, stderr):
            yield f"{name}: exit status {attempt['exit_code']} names no outcome: {stderr}"
        elif is_paid and re.search(NO_EFFECT_PATTERN, stderr) and "earlier attempt" not in stderr:
            yield f"{name}: a final payment was reported to have no effect: {stderr}"
        if attempt["end"] - attempt["start"] > attempt["timeout_s"] + EXIT_MARGIN_S:
            yield f"{name}: the command outlasted --timeout"


def check_credits(record: Record) -> Iterator[str]:
    """After every kill of the service, its table is the certified ledger in order."""
    [event] = record.events["credits"]
    expected = [{name: deposit[name] for name in CREDIT_COLUMNS} for deposit in record.ledger]
    if event["rows"] != expected:
        yield f"the {len(event['rows'])} rows of pawl_credits are not the {len(expected)} transfers"
