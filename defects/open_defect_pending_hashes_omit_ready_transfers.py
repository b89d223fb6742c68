"""RPC-23: `pawl_getPendingHashes` must list every pending transfer that is ready.

Rule L14 calls a transaction blocked only if it follows a gap or a pending stake transaction, or needs a pending transfer.
Steps:
1. Start one signer and one further node, and stop both miners with SIGHUP, so that transactions stay pending.
2. Test account 0 sends three small transfers with the nonces 0 to 2. All three are listed.
3. Account 1 sends 1,000 units to account 0. Account 0 sends, with nonce 3, an amount that needs this pending transfer.
   With --control it sends 1 unit instead.
4. Start the miner again: every transfer becomes final.

Expected: after step 3 the list still has the three transfers of step 2, which follow no gap and need no other transfer.
"""

import json
import signal
import sys
import time

import support
from support import require_setup, run_pawl, wait_until

ACCOUNT_BALANCE = 10**12


def set_hash_rate(node, hash_rate):
    node.edit_config(r"hash_rate = .*", f"hash_rate = {hash_rate}")
    node.process.send_signal(signal.SIGHUP)


def send_transfer(node, sender_index, nonce, recipient_index, amount):
    arguments = (
        "--rpc-url",
        node.rpc_url,
        "--test-account",
        sender_index,
        "--to",
        support.get_test_address(recipient_index),
        "--amount",
        amount,
    )
    return json.loads(run_pawl("wallet", "send", "--json", "--wait=accepted", "--nonce", nonce, *arguments).stdout)[
        "transaction_hash"
    ]


def list_pending_hashes(node):
    require_setup(wait_until(node.is_ready, 10), f"{node.name} is not current")
    return set(node.get_result("pawl_getPendingHashes")["transaction_hashes"])


def check():
    nodes = support.start_network(2, "--signers", 1)
    for node in nodes:
        set_hash_rate(node, 0)
    time.sleep(2)
    ready_hashes = {send_transfer(nodes[0], 0, nonce, 2, 10) for nonce in range(3)}
    require_setup(ready_hashes <= list_pending_hashes(nodes[0]), "the three ready transfers are not listed before the trigger")
    send_transfer(nodes[0], 1, 0, 0, 1000)
    last_hash = send_transfer(nodes[0], 0, 3, 2, 1 if "--control" in sys.argv else ACCOUNT_BALANCE + 500)
    missing_hashes = ready_hashes - list_pending_hashes(nodes[0])
    statuses = {nodes[0].get_result("pawl_getTransaction", transaction_hash=item)["status"] for item in ready_hashes}
    require_setup(statuses == {"pending"}, f"the ready transfers have the statuses {statuses}")
    set_hash_rate(nodes[0], 8192)
    require_setup(
        wait_until(lambda: nodes[0].is_transaction_final(last_hash), 20),
        "the transfers are not final 20 s after mining has resumed",
    )
    if missing_hashes:
        raise support.CheckFailure(
            f"pawl_getPendingHashes omitted {len(missing_hashes)} of 3 ready transfers while a later one of their sender needed a pending transfer"
        )
    return "pawl_getPendingHashes listed all 3 ready transfers"


support.run_check(check)
