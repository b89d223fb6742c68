#!/usr/bin/env python3
"""WALLET-15: with --committee, one honest node completes a payment.

The node has started from a snapshot, with a trusted_checkpoint after the term of the valid record. It executes the payment and says
`final`, but lacks the handoffs for a proof from that record, so the paid withdrawal exits 7 on every repetition.
With --control the record is from the node's current term.
"""

import json
import os
import sys
from pathlib import Path

import support
from support import (
    COMMITTEE_PATH,
    CheckFailure,
    create_network,
    get_test_address,
    require_setup,
    run_pawl,
    start_node,
    wait_for_height,
    wait_until,
)

support.CHECK_TIMEOUT_S = 100


def check():
    os.environ["XDG_DATA_HOME"] = os.path.abspath("xdg")
    signer, node = create_network(2, "--signers", 1, "--term-length", 3)
    start_node(signer)
    wait_for_height([signer], 14, 40)
    node.config_path.write_text(node.config_path.read_text() + '\n[history]\nretention = "30days"\n')
    height = signer.get_height() - 6
    checkpoint_hash = signer.get_result("pawl_getCertificate", height=height)["checkpoint_hash"]
    node.config_path.write_text(
        node.config_path.read_text() + f'\n[trusted_checkpoint]\nheight = {height}\nhash = "{checkpoint_hash}"\n'
    )
    start_node(node)
    require_setup(
        wait_until(lambda: node.is_ready() and node.get_status()["first_retained_height"], 20),
        f"the node has not started from a snapshot: {support.read_last_line(node.name)}",
    )
    if "--control" in sys.argv:
        Path(COMMITTEE_PATH).write_text(json.dumps(node.get_result("pawl_getCommittee")))
    arguments = (
        "wallet",
        "send",
        "--rpc-url",
        node.rpc_url,
        "--test-account",
        2,
        "--to",
        get_test_address(3),
        "--amount",
        7,
        "--nonce",
        0,
        "--idempotency-key",
        "withdrawal-1",
        "--committee",
        COMMITTEE_PATH,
        "--timeout",
        "20s",
    )
    results = [run_pawl(*arguments, check=False) for _ in range(2)]
    require_setup(
        node.get_result("pawl_getAccount", address=get_test_address(2).lower())["nonce"] == 1, "the payment is not final"
    )
    if any(result.returncode for result in results):
        raise CheckFailure(
            f"the paid withdrawal exited with {[result.returncode for result in results]}: {results[-1].stderr[-300:]}"
        )
    return "the withdrawal exited with 0"


support.run_check(check)
