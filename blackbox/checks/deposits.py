"""The exchange's promises: receipts, the feed, proofs, and answers from nodes that are behind."""

import math
from collections import Counter
from collections.abc import Iterator

from ..encoding import Json, compute_merkle_root, fold_path, hash_receipt
from .record import RECEIPT_FIELDS, Record, describe_call

MAX_STALENESS_S = 5  # R5
RETRYABLE_CODES = (-32603, 1001, 1002, 1003, 1012)
TEMPORARY_REFUSAL_CODE = 1013  # R6


def check_receipt_roots(record: Record) -> Iterator[str]:
    for height, checkpoint in record.checkpoints.items():
        leaves = [hash_receipt(receipt) for receipt in record.receipts.get(height, [])]
        expected = checkpoint["receipt_count"], checkpoint["receipts_root"]
        if (len(leaves), compute_merkle_root(leaves)) != expected:
            yield f"the receipts of checkpoint {height} are not its complete list"


def check_exactly_once(record: Record) -> Iterator[str]:
    """Each nonce that a client used has one receipt, and no receipt was invented."""
    funding = {event["address"]: str(event["amount"]) for event in record.events["funding"]}
    counts = Counter({(item["sender"], item["nonce"]): 0 for item in record.transfers.values()})
    next_nonces: Counter[str] = Counter()
    for deposit in record.ledger:
        if transfer := record.transfers.get(deposit["transaction_hash"]):
            counts[transfer["sender"], transfer["nonce"]] += 1
            if any(deposit[field] != transfer[field] for field in RECEIPT_FIELDS):
                yield f"the receipt differs from the signed transfer: {deposit}"
            if transfer["nonce"] != next_nonces[transfer["sender"]]:
                yield f"nonce {transfer['nonce']} is out of order: {deposit}"
            next_nonces[transfer["sender"]] = transfer["nonce"] + 1
        elif deposit["transaction_hash"] in record.withdrawal_hashes:
            continue
        elif funding.get(deposit["recipient"]) != deposit["amount"]:
            yield f"no client sent {deposit}"
    for (sender, nonce), count in counts.items():
        if count != 1:
            yield f"nonce {nonce} of {sender} has {count} receipts"


def check_submissions(record: Record) -> Iterator[str]:
    """A node acknowledges with the right hash, and refuses no valid transfer permanently."""
    transfers = {transfer["transaction"]: transfer for transfer in record.transfers.values()}
    for call in record.calls:
        if call["method"] == "pawl_sendTransaction":
            transfer = transfers[call["params"]["transaction"]]
            expected = transfer["transaction_hash"]
            if "result" in call and call["result"]["transaction_hash"] != expected:
                yield f"acknowledged with a hash other than {expected}: {describe_call(call)}"
            if "error" not in call or (code := call["error"]["code"]) in RETRYABLE_CODES:
                continue
            is_final = expected in record.deposits
            if transfer["role"] == "deposit" or (is_final and code != TEMPORARY_REFUSAL_CODE):
                yield f"valid transfer {expected} got {call['error']}: {describe_call(call)}"


def check_feed(record: Record) -> Iterator[str]:
    """Every page, from any node and any cursor, is the next slice of the certified ledger."""
    ledgers: dict[tuple[str, ...], list[Json]] = {(): record.ledger}
    offsets: dict[tuple[tuple[str, ...], str | None], int] = {}
    for call, page in record.iter_results("getDeposits", "subscribeDeposits"):
        addresses, cursor = tuple(call["params"].get("addresses", ())), call["params"]["cursor"]
        if addresses not in ledgers:
            ledgers[addresses] = [item for item in record.ledger if item["recipient"] in addresses]
        ledger, deposits = ledgers[addresses], page["deposits"]
        start = offsets[addresses, cursor] if cursor else 0
        end = start + len(deposits)
        if deposits != ledger[start:end] or len(deposits) > call["params"].get("limit", 1000):
            yield f"the page is not ledger[{start}:{end}]: {describe_call(call)}"
        next_cursor = page["next_cursor"]
        if not next_cursor or offsets.setdefault((addresses, next_cursor), end) != end:
            yield f"next_cursor {next_cursor} does not denote offset {end}: {describe_call(call)}"
        height = page["checkpoint_height"]
        if deposits and deposits[-1]["checkpoint_height"] > height:
            yield f"a deposit is above checkpoint_height {height}: {describe_call(call)}"
        if not deposits:
            if call["method"] == "pawl_subscribeDeposits":
                yield f"an empty notification: {describe_call(call)}"
            if start < len(ledger) and ledger[start]["checkpoint_height"] <= height:
                yield f"an empty page omits ledger[{start}]: {describe_call(call)}"
            if start and ledger[start - 1]["checkpoint_height"] > height:
                yield f"an empty page from a node behind the cursor: {describe_call(call)}"


def check_certificate_sequences(record: Record) -> Iterator[str]:
    methods = "getCertificate", "getCertificates", "subscribeCertificates"
    for call, result in record.iter_results(*methods):
        certificates = result if isinstance(result, list) else [result]
        heights = [certificate["checkpoint"]["height"] for certificate in certificates]
        first = call["params"]["height"]
        if not heights or heights != list(range(first, first + len(heights))):
            yield f"the heights are {heights[:5]}: {describe_call(call)}"


def check_error_codes(record: Record) -> Iterator[str]:
    """The clients' reads are valid on every node, so no cursor or parameter may be refused."""
    for call in record.calls:
        if "error" in call and call["method"] != "pawl_sendTransaction":
            is_lookup = call["method"] in ("pawl_getBlock", "pawl_getTransaction")
            is_lookup |= call["method"] == "pawl_getDepositProof"
            if call["error"]["code"] not in RETRYABLE_CODES + ((1004,) if is_lookup else ()):
                yield f"unexpected error {call['error']}: {describe_call(call)}"


def get_asserted_height(record: Record, call: Json) -> int | None:
    """Return the greatest height that can be the newest, if the answer to `call` limits it."""
    method, result, error = call["method"], call.get("result"), call.get("error")
    heights = []
    if error and error["code"] in (1002, 1003, 1004, 1011, TEMPORARY_REFUSAL_CODE):
        heights.append(error.get("data", {}).get("checkpoint_height", 0))
    elif not isinstance(result, dict) or call["params"].get("allow_stale"):
        return None
    elif result.get("unfinalized_at_height") is not None:
        heights.append(result["unfinalized_at_height"])
    elif (
        method == "pawl_getAccount"
        or (method == "pawl_getStatus" and result["finality"] in ("advancing", "waiting"))
        or call["params"].get("block") == "finalized"
        or [] in (result.get("deposits"), result.get("checkpoints"))
    ):
        heights.append(result["checkpoint_height"] or 0)
    if heights and (deposit := record.deposits.get(call["params"].get("transaction_hash"))):
        heights.append(deposit["checkpoint_height"] - 1)
    return min(heights, default=None)


def iter_negative_answers(record: Record) -> Iterator[tuple[Json, int]]:
    """Yield each answer that denies the existence of a checkpoint above some height, with it."""
    for call in record.calls:
        if (height := get_asserted_height(record, call)) is not None:
            yield call, height


def measure_staleness(record: Record, call: Json, height: int) -> float:
    """Return for how long some node had been above `height` when `call` started."""
    return float(call["start"] - record.network_height.get_first_time(height + 1))


def check_stale_answers(record: Record) -> Iterator[str]:
    """By rule R5, no fault makes an answer staler than `MAX_STALENESS_S`."""
    for call, height in iter_negative_answers(record):
        if call.get("result", {}).get("finality") == "syncing":
            yield f"an empty page from a syncing node: {describe_call(call)}"
        if (staleness_s := measure_staleness(record, call, height)) > MAX_STALENESS_S:
            yield f"a negative answer {staleness_s:.1f} s behind: {describe_call(call)}"


def check_proofs(record: Record) -> Iterator[str]:
    for call, proof in record.iter_results("getDepositProof"):
        checkpoint, receipt = proof["certificate"]["checkpoint"], proof["receipt"]
        count = checkpoint["receipt_count"]
        root = fold_path(hash_receipt(receipt), proof["index"], count, proof["path"])
        if root != checkpoint["receipts_root"]:
            yield f"the path does not lead to receipts_root: {describe_call(call)}"
        if receipt["transaction_hash"] != call["params"]["transaction_hash"]:
            yield f"the proof is of another transaction: {describe_call(call)}"


def check_transaction_statuses(record: Record) -> Iterator[str]:
    """`final` and `failed` agree with the ledger, and are permanent on a node's disk."""
    permanent: dict[tuple[int, int, str], str] = {}
    for call, result in record.iter_results("getTransaction"):
        transaction_hash, status = call["params"]["transaction_hash"], result["status"]
        height = record.deposits.get(transaction_hash, {}).get("checkpoint_height", math.inf)
        if status == "final" and result["checkpoint_height"] != height:
            yield f"final, but the ledger has it at height {height}: {describe_call(call)}"
        if status == "failed" and transaction_hash in record.deposits:
            yield f"failed, but the ledger has it: {describe_call(call)}"
        key = call["node"], record.get_disk_generation(call), transaction_hash
        if permanent.get(key, status) != status:
            yield f"{permanent[key]} became {status}: {describe_call(call)}"
        if status in ("final", "failed"):
            permanent[key] = status


def check_balances(record: Record) -> Iterator[str]:
    balances: Counter[str] = Counter()
    for deposit in record.ledger:
        balances[deposit["recipient"]] += int(deposit["amount"])
    for call, account in record.iter_results("getAccount"):
        if int(account["balance"]) != (expected := balances[call["params"]["address"]]):
            yield f"balance {account['balance']}, expected {expected}: {describe_call(call)}"
