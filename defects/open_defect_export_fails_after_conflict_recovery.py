#!/usr/bin/env python3
"""After a conflict, kept credits keep the discarded history's heights, so `export` fails for good or omits them.

Steps:
1. Two partitions certify two histories. Both finalize the same two deposits, in opposite order.
2. The service credits them from the first. The network is recovered on the second.
3. The service moves with --recovery-history. No credit is lost.
4. The exchange runs `pawl deposits export`, also after --rescan.

Promise: VERIFY-11 (a bundle of the valid credits), CREDIT-20 and docs/deposits.md (`checkpoint_height` is the position in
the final ledger).
Expected: a valid bundle with both deposits.
With --control, both histories have the same order.
With --period, they have the same order, but the second finalizes them 4 s later. The exports of the periods before
and after a time between must have two deposits in all.
"""

import sys
import time

import clients_support as clients
import conflict_support as conflict
import operator_support
import support


def check_export() -> str:
    discarded, survivor = conflict.start_partitions()
    address = support.get_test_address(100)
    support.write_addresses(address)
    transactions = [clients.sign_transfer(index, 0, address, 11 * index) for index in (1, 2)]

    def finalize_transactions(node: support.Node, encoded_transactions: list[str]) -> None:
        for encoded in encoded_transactions:
            result = node.get_result("pawl_sendTransaction", transaction=encoded)
            transaction_hash = result if isinstance(result, str) else result["transaction_hash"]
            clients.require_within(lambda: node.is_transaction_final(transaction_hash), 30, "the deposit is final")

    finalize_transactions(discarded, transactions)
    has_periods = "--period" in sys.argv
    time.sleep(2)
    boundary_s = int(time.time())
    time.sleep(2)
    finalize_transactions(survivor, transactions if clients.IS_CONTROL or has_periods else transactions[::-1])
    support.require_setup(operator_support.run_deposits(discarded, support.COMMITTEE_PATH).returncode == 0, "the service fails")
    options = conflict.recover_history(survivor, discarded)
    for extra_options in (("--accept-lost-credits", 0), ("--rescan",)):
        result = operator_support.run_deposits(survivor, support.COMMITTEE_PATH, *options, *extra_options)
        support.require_setup(result.returncode == 0, f"the service does not move: {result.stderr}")
    support.require_setup(support.read_credited_amounts() == [11, 22], "the credits are not 11 and 22")

    def count_exported_deposits(*period_options: str) -> int:
        arguments = ("--committee", support.COMMITTEE_PATH, "--rpc-url", survivor.rpc_url, *period_options)
        result = support.run_pawl("deposits", "export", *arguments, check=False)
        if result.returncode:
            raise support.CheckFailure(f"export exits {result.returncode}, expected 0: {result.stderr}")
        return result.stdout.count('{"deposit":')

    def format_time(time_s: int) -> str:
        return time.strftime("%FT%TZ", time.gmtime(time_s))

    periods = [("--to", format_time(boundary_s)), ("--from", format_time(boundary_s + 1))] if has_periods else [()]
    counts = [count_exported_deposits(*it) for it in periods]
    if sum(counts) != 2:
        raise support.CheckFailure(f"the bundles of adjacent periods have {counts} deposits, expected 2 in all")
    return "the export has both deposits"


clients.run_check(check_export)
