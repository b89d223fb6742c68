#!/usr/bin/env python3
"""`export` gives a valid bundle for checkpoints that `skip` has given up, if the database has an earlier credit.

Steps:
1. Address A is credited 11. Address B, which is not registered yet, gets 22.
2. B is registered, and the operator gives up the backfill with `pawl deposits skip`.
3. `pawl deposits export --from 1` covers those checkpoints.

Promise: VERIFY-12 (`export` fails unless the database covers the period).
Expected: a nonzero status.
With --control, A gets no deposit.
"""

import clients_support as clients
import operator_support
import support


def check_export() -> str:
    (node,) = support.start_network(1)
    first_address, second_address = support.get_test_address(100), support.get_test_address(101)
    support.write_addresses(first_address)
    if not clients.IS_CONTROL:
        support.send_transfer(node, first_address, 11, "--wait")
    support.send_transfer(node, second_address, 22, "--wait")
    support.require_setup(operator_support.run_deposits(node, support.COMMITTEE_PATH).returncode == 0, "the service fails")
    support.run_pawl("deposits", "register", "--role", "deposit", second_address)
    print(support.run_pawl("deposits", "skip", "--below", support.read_cursor_height()).stdout)
    support.require_setup(operator_support.run_deposits(node, support.COMMITTEE_PATH).returncode == 0, "the service fails")
    arguments = ("--committee", support.COMMITTEE_PATH, "--rpc-url", node.rpc_url, "--from", 1)
    result = support.run_pawl("deposits", "export", *arguments, check=False)
    if result.returncode == 0:
        deposit_count = result.stdout.count('{"deposit":')
        raise support.CheckFailure(f"export exits 0 with {deposit_count} of the period's 2 deposits")
    return f"export refuses the period: {result.stderr}"


clients.run_check(check_export)
