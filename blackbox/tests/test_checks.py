"""Each check accepts a real record of the `short` scenario and rejects a doctored copy.

The environment variable BLACKBOX_RECORD names that record's output directory.
"""

import os
import pickle
from pathlib import Path

import pytest

from ..checks import CHECKS, list_violations
from ..checks.record import Record, load_events
from ..encoding import hash_header

OTHER_HASH = "0x" + "ab" * 32
KILL, PAUSE, DEEP_FORK, QUORUM_LOSS = 0, 1, 2, 4  # fault indexes in the `short` scenario
MUTATIONS = []


@pytest.fixture(scope="session")
def pickled_events():
    return pickle.dumps(load_events([Path(os.environ["BLACKBOX_RECORD"])]))


@pytest.fixture(scope="session")
def original(pickled_events):
    return Record(pickle.loads(pickled_events), [])


def rejected_by(check_name, expected_message):
    def register_mutation(mutate):
        parameters = pytest.param(check_name, expected_message, mutate, id=mutate.__name__)
        MUTATIONS.append(parameters)
        return mutate

    return register_mutation


def find_last(record, method, predicate=lambda result: True):
    return [call for call, result in record.iter_results(method) if predicate(result)][-1]


def find_certificate(record):
    return find_last(record, "getCertificate")["result"]


def find_page(record):
    return find_last(record, "getDeposits", lambda page: len(page["deposits"]) > 2)


def find_fault(record, index):
    return next(event for event in record.events["fault"] if event["index"] == index)


def list_copies(record, height):
    checkpoints = [certificate["checkpoint"] for _, certificate in record.certificates]
    return [checkpoint for checkpoint in checkpoints if checkpoint["height"] == height]


def find_receipts(record):
    entries = [e for _, page in record.iter_results("getCheckpoints") for e in page["checkpoints"]]
    lists = [entry["receipts"] for entry in entries if entry["receipts"]]
    return [items for items in lists if items[-1]["transaction_hash"] in record.transfers][-1]


def find_paid_withdrawal(record):
    return next(attempt for attempt in record.events["withdrawal"] if attempt["outcome"] == "paid")


def list_fault_statuses(record, index):
    outage = next(outage for outage in record.outages if outage.plan["index"] == index)
    return record.list_statuses(outage, record.nodes)


def replace_with_error(call, code):
    del call["result"]
    call["error"] = {"code": code}


@rejected_by("checkpoint_hashes", "not the checkpoint's hash")
def change_checkpoint_field(record):
    find_certificate(record)["checkpoint"]["round"] += 1


@rejected_by("certificate_weight", "signers hold")
def remove_signers(record):
    del find_certificate(record)["signers"][2:]


@rejected_by("certificate_weight", "not sorted member indexes")
def repeat_signer(record):
    find_certificate(record)["signers"] *= 2


@rejected_by("signatures", "invalid aggregate")
def substitute_valid_point_for_signature(record):
    certificate = find_certificate(record)
    certificate["signature"] = record.checkpoints[1]["vrf_proof"]


@rejected_by("parent_links", "parent_hash")
def break_parent_link(record):
    for checkpoint in list_copies(record, 5):
        checkpoint["parent_hash"] = OTHER_HASH


@rejected_by("unique_checkpoints", "second checkpoint")
def add_second_checkpoint(record):
    find_certificate(record)["checkpoint_hash"] = OTHER_HASH


@rejected_by("unique_checkpoints", "conflict")
def report_conflict(record):
    find_last(record, "getStatus")["result"]["finality"] = "conflict"


@rejected_by("committees", "do not follow from the draw")
def reorder_seats(record):
    record.committees[1]["seat_holders"].sort()


@rejected_by("committees", "term 0: seat_holders do not follow")
def reorder_genesis_seats(record):
    record.committees[0]["seat_holders"].reverse()


@rejected_by("committees", "has a needless vrf_proof")
def add_vrf_proof(record):
    for checkpoint in list_copies(record, record.run["parameters"]["term_length"]):
        checkpoint["vrf_proof"] = record.checkpoints[1]["vrf_proof"]


@rejected_by("signing_history", "last_signed_height fell")
def forget_signature(record):
    status = find_last(record, "getStatus", lambda status: status["signer"])["result"]
    status["signer"]["last_signed_height"] = 1


@rejected_by("signing_history", "its guard was kept")
def lose_guard_without_fault(record):
    status = next(status for call, status in record.iter_results("getStatus") if call["node"] == 0)
    status["signer"]["state"] = "recovering"


@rejected_by("signing_history", "its guard was kept")
def lose_guard_again_after_recovery(record):
    statuses = [
        status
        for call, status in record.iter_results("getStatus")
        if record.get_disk_generation(call, "guard")
    ]
    statuses[0]["signer"]["state"] = statuses[-1]["signer"]["state"] = "recovering"


@rejected_by("monotonic_finality", "checkpoint_height fell")
def lower_checkpoint_height(record):
    find_last(record, "getStatus")["result"]["checkpoint_height"] = 1


@rejected_by("final_blocks", "has no certificate")
def report_uncertified_block(record):
    find_last(record, "getStatus")["result"]["finalized_hash"] = OTHER_HASH


@rejected_by("final_blocks", "was reverted")
def revert_final_block(record):
    block = find_last(record, "getBlock", lambda block: block["is_final"] and block["is_pivot"])
    block["result"]["nonce"] += 1
    block["result"]["hash"] = hash_header(block["result"])


@rejected_by("pivot_ancestry", "does not descend")
def move_pivot_backward(record):
    for checkpoint in list_copies(record, 9):
        checkpoint["pivot_hash"] = record.checkpoints[2]["pivot_hash"]


@rejected_by("proof_of_work", "misses the work target")
def raise_difficulty(record):
    record.run["parameters"]["difficulty"] *= 2


@rejected_by("tips", "does not extend")
def adopt_heavier_fork(record):
    tip = max(list_fault_statuses(record, DEEP_FORK), key=lambda status: status["tip_height"])
    find_last(record, "getStatus")["result"]["tip_hash"] = tip["tip_hash"]


@rejected_by("confirmation_delay", "after its pivot was mined")
def report_checkpoint_early(record):
    mining_time = record.get_mining_time(record.checkpoints[5]["pivot_hash"])
    call = find_last(record, "getStatus")
    call["result"]["checkpoint_height"] = 5
    call["end"] = mining_time + record.delay_s - 0.01


@rejected_by("confirmation_delay", "after it was signed")
def credit_transfer_early(record):
    deposit = record.deposits[find_receipts(record)[-1]["transaction_hash"]]
    transfer = record.transfers[deposit["transaction_hash"]]
    final_time = record.network_height.get_first_time(deposit["checkpoint_height"])
    transfer["time"] = final_time - record.delay_s + 0.01


@rejected_by("quorum_availability", "without a quorum")
def finalize_without_quorum(record):
    find_fault(record, DEEP_FORK)["nodes"] = [0, 1]


@rejected_by("pause", "no node reported paused")
def hide_pause(record):
    for status in list_fault_statuses(record, QUORUM_LOSS):
        status["finality"] = "advancing"


@rejected_by("pause", "no block was mined")
def stop_mining_in_pause(record):
    for status in list_fault_statuses(record, QUORUM_LOSS):
        status["tip_hash"] = status["finalized_hash"]


@rejected_by("progress", "no checkpoint after")
def stall_finality(record):
    record.calls.append(record.calls[0] | {"end": record.calls[-1]["end"] + 30})


@rejected_by("receipt_roots", "not its complete list")
def change_receipt(record):
    find_receipts(record)[0]["amount"] += "0"


@rejected_by("exactly_once", "has 0 receipts")
def lose_deposit(record):
    find_receipts(record).pop()


@rejected_by("exactly_once", "has 2 receipts")
def credit_double_spend(record):
    transfers = [item for item in record.transfers.values() if item["role"] != "deposit"]
    loser = next(item for item in transfers if item["transaction_hash"] not in record.deposits)
    find_receipts(record).append(loser)


@rejected_by("exactly_once", "no client sent")
def invent_deposit(record):
    find_receipts(record)[0]["transaction_hash"] = OTHER_HASH


@rejected_by("submissions", "valid transfer")
def refuse_valid_transfer(record):
    replace_with_error(find_last(record, "sendTransaction"), 1011)


@rejected_by("submissions", "valid transfer")
def refuse_final_double_spend(record):
    winner = next(
        item
        for key, item in record.transfers.items()
        if item["role"] != "deposit" and key in record.deposits
    )
    call = find_last(
        record, "sendTransaction", lambda it: it["transaction_hash"] == winner["transaction_hash"]
    )
    replace_with_error(call, 1011)


@rejected_by("feed", "the page is not")
def change_certified_time(record):
    find_page(record)["result"]["deposits"][0]["certified_time_ms"] += 1


@rejected_by("feed", "the page is not")
def skip_feed_entry(record):
    del find_page(record)["result"]["deposits"][1]


@rejected_by("feed", "the page is not")
def repeat_notification_entry(record):
    find_last(record, "subscribeDeposits")["result"]["deposits"] *= 2


@rejected_by("feed", "an empty page omits")
def return_empty_page(record):
    find_page(record)["result"]["deposits"] = []


@rejected_by("feed", "behind the cursor")
def return_empty_page_behind_cursor(record):
    page = find_last(record, "getDeposits", lambda page: not page["deposits"])["result"]
    page["checkpoint_height"] = 1


@rejected_by("certificate_sequences", "the heights are")
def skip_certificate(record):
    find_last(record, "subscribeCertificates")["params"]["height"] -= 1


@rejected_by("error_codes", "unexpected error")
def refuse_cursor(record):
    replace_with_error(find_page(record), -32602)


@rejected_by("stale_answers", "a negative answer")
def deny_old_deposit(record):
    call = find_last(record, "getDepositProof")
    call["params"]["transaction_hash"] = record.ledger[0]["transaction_hash"]
    call["start"] = call["end"] = record.calls[-1]["end"] + 30
    replace_with_error(call, 1004)


def backdate_result(record, call):
    """Give the result the newest height that was superseded more than 5 s before `call`."""
    height = record.network_height.get_value_before(call["start"] - 5.01)
    call["result"]["checkpoint_height"] = height - 1


@rejected_by("stale_answers", "a negative answer")
def report_advancing_while_behind(record):
    call = find_last(record, "getStatus", lambda status: status["finality"] == "advancing")
    backdate_result(record, call)


@rejected_by("stale_answers", "a negative answer")
def report_stale_balance(record):
    backdate_result(record, find_last(record, "getAccount"))


@rejected_by("proofs", "does not lead to receipts_root")
def change_proof_recipient(record):
    find_last(record, "getDepositProof")["result"]["receipt"]["recipient"] = OTHER_HASH


@rejected_by("transaction_statuses", "failed, but")
def fail_final_transaction(record):
    call = find_last(record, "getTransaction", lambda result: result["status"] == "final")
    call["result"]["status"] = "failed"


@rejected_by("balances", "expected")
def change_balance(record):
    find_last(record, "getAccount")["result"]["balance"] += "0"


@rejected_by("withdrawals", "and paid 2 times")
def pay_withdrawal_twice(record):
    find_receipts(record)[-1]["memo"] = find_paid_withdrawal(record)["memo"]


@rejected_by("withdrawals", "reported as paid, and paid 0 times")
def report_success_without_payment(record):
    find_paid_withdrawal(record)["memo"] = "unpaid"


@rejected_by("withdrawals", "reported as cancelled, and paid 1 times")
def deny_final_payment(record):
    find_paid_withdrawal(record)["outcome"] = "cancelled"


@rejected_by("withdrawals", "is undecided")
def leave_withdrawal_undecided(record):
    find_paid_withdrawal(record).update(exit_code=1, outcome=None, memo="undecided")


@rejected_by("withdrawals", "exit status 6")
def report_unrelated_transaction(record):
    find_paid_withdrawal(record).update(exit_code=6, outcome=None)


@rejected_by("withdrawals", "outlasted --timeout")
def ignore_timeout(record):
    find_paid_withdrawal(record)["end"] += 60


@rejected_by("credits", "rows of pawl_credits")
def skip_credit(record):
    del record.events["credits"][0]["rows"][1]


@rejected_by("fault_evidence", "was not injected")
def omit_fault(record):
    record.events["fault"].remove(find_fault(record, KILL))


@rejected_by("fault_evidence", "answered during the fault")
def claim_pause_of_running_node(record):
    find_fault(record, PAUSE)["nodes"] = [3]


@rejected_by("fault_evidence", "a block crossed")
def claim_partition_of_connected_node(record):
    find_fault(record, DEEP_FORK)["nodes"] = [3]


@rejected_by("fault_evidence", "the fork's height")
def make_fork_lighter(record):
    for status in list_fault_statuses(record, DEEP_FORK):
        status["tip_height"] = 1


@rejected_by("processes", "exited by itself")
def crash_node(record):
    record.events["node_exit"].append({"type": "node_exit", "node": 0, "exit_code": 101})


@rejected_by("coverage", "deposits were sent")
def miss_load_target(record):
    record.run["scenario"]["deposits_per_s"] *= 2


@pytest.mark.parametrize("check_name", CHECKS)
def test_real_record_is_accepted(original, check_name):
    assert list_violations(check_name, original)[:3] == []


@pytest.mark.parametrize(("check_name", "expected_message", "mutate"), MUTATIONS)
def test_doctored_record_is_rejected(pickled_events, check_name, expected_message, mutate):
    record = Record(pickle.loads(pickled_events), [])
    mutate(record)
    doctored = Record([event for events in record.events.values() for event in events], [])
    assert any(expected_message in message for message in list_violations(check_name, doctored))


def test_every_check_has_a_mutation():
    assert {mutation.values[0] for mutation in MUTATIONS} == set(CHECKS)


def test_external_fault_that_did_not_happen_is_rejected(pickled_events, original):
    start = original.run["start_time"] + 22
    fault = {"kind": "power_loss", "hosts": [1], "start": start, "end": start + 8}
    violations = list_violations("fault_evidence", Record(pickle.loads(pickled_events), [fault]))
    assert "external fault 0 (power_loss): node 2 answered during the fault" in violations
