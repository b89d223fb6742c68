#!/usr/bin/env python3
"""WALLET-7: a transaction goes to the first node that answers, and to the others within 1 s.

With --wait=accepted the command exits at the first acknowledgement. If that node is cut off, the second listed node,
which is healthy, never gets the transaction. With --control the command waits for finality.
"""

import json
import os
import sys

import support
from support import CheckFailure, get_test_address, run_pawl, start_node, stop_process, wait_until


def check():
    os.environ["XDG_DATA_HOME"] = os.path.abspath("xdg")
    signer, relay = support.start_network(2, "--signers", 1)
    stop_process(relay.process)
    support.shutil.rmtree(relay.data_directory)
    relay.set_bootstrap_addresses()
    relay.set_peer_address(f"127.0.0.1:{support.allocate_ports()}")
    start_node(relay)
    support.require_setup(wait_until(relay.get_status, 10), "the relay has not started")
    skipped_count = 0
    for sender_index in range(5):
        arguments = (
            "--test-account",
            sender_index,
            "--to",
            get_test_address(9),
            "--amount",
            7,
            "--nonce",
            0,
            "--idempotency-key",
            "withdrawal-1",
            "--json",
        )
        result = run_pawl(
            "wallet",
            "send",
            "--rpc-url",
            f"{relay.rpc_url},{signer.rpc_url}",
            *arguments,
            "--wait=final" if "--control" in sys.argv else "--wait=accepted",
        )
        transaction_hash = json.loads(result.stdout)["transaction_hash"]
        skipped_count += not wait_until(
            lambda: "result" in signer.call_rpc("pawl_getTransaction", transaction_hash=transaction_hash), 3
        )
    if skipped_count:
        raise CheckFailure(f"{skipped_count} of 5 commands exited with 0, and the second listed node never got their transaction")
    return "the second listed node got all 5 transactions"


support.run_check(check)
