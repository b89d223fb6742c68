"""The promises of `pawl wallet` and `pawl deposits`."""

from collections import Counter
from collections.abc import Iterator

from ..commands import CREDIT_COLUMNS
from .record import Record

EXIT_MARGIN_S = 5  # below the 12 s without a quorum in the shortest scenario
UNDECIDED_EXIT_CODES = (1, 3, 4)


def check_withdrawals(record: Record) -> Iterator[str]:
    """Each withdrawal is paid once or cancelled, and each result is true and within its timeout."""
    payment_counts = Counter(deposit["memo"] for deposit in record.ledger)
    attempts = record.events["withdrawal"]
    decided_memos = {attempt["memo"] for attempt in attempts if attempt["outcome"]}
    for memo in sorted({attempt["memo"] for attempt in attempts} - decided_memos):
        yield f"{memo} is undecided"
    for attempt in attempts:
        name, stderr = f"{attempt['memo']} at {attempt['start']:.3f}", attempt["stderr"]
        payment_count = payment_counts[attempt["memo"]]
        if attempt["outcome"]:
            if payment_count != (attempt["outcome"] == "paid"):
                yield f"{name}: reported as {attempt['outcome']}, and paid {payment_count} times"
        elif attempt["exit_code"] not in UNDECIDED_EXIT_CODES:
            yield f"{name}: exit status {attempt['exit_code']}: {stderr}"
        if attempt["end"] - attempt["start"] > attempt["timeout_s"] + EXIT_MARGIN_S:
            yield f"{name}: the command outlasted --timeout"


def check_credits(record: Record) -> Iterator[str]:
    """After every kill of the service, its table is the certified ledger in order."""
    [event] = record.events["credits"]
    expected = [{name: deposit[name] for name in CREDIT_COLUMNS} for deposit in record.ledger]
    if event["rows"] != expected:
        yield f"the {len(event['rows'])} rows of pawl_credits are not the {len(expected)} transfers"
