#!/usr/bin/env python3
"""One node's unverified answer removes a credit from `export`, which exits 0 with a valid bundle.

Steps:
1. Deposits of 11 and 22 are credited.
2. `export` has two nodes. The first is a proxy that adds 1,000,000 to the checkpoint height in the proof of the 22.

Promise: VERIFY-11 (a bundle of the period's valid credits); docs/exchange.md (nodes "can delay it, but cannot mislead it").
Expected: both deposits, or a nonzero status.
With --control, the proxy changes the receipt's Merkle root instead, which `export` refuses.
"""

import json
from pathlib import Path

import clients_support as clients
import operator_support
import support


def check_export() -> str:
    (node,) = support.start_network(1)
    address = support.get_test_address(100)
    support.write_addresses(address)
    for amount in (11, 22):
        support.send_transfer(node, address, amount, "--wait")
    support.require_setup(operator_support.run_deposits(node, support.COMMITTEE_PATH).returncode == 0, "the service fails")

    def alter_proof(body: bytes) -> tuple[int | None, bytes]:
        status, response_body = support.send_request(node.rpc_url, body)
        response = json.loads(response_body)
        if b"pawl_getDepositProof" in body and response["result"]["receipt"]["amount"] == "22":
            checkpoint = response["result"]["certificate"]["checkpoint"]
            checkpoint.update(
                {"receipts_root": "0x" + "11" * 32} if clients.IS_CONTROL else {"height": checkpoint["height"] + 10**6}
            )
        return status, json.dumps(response).encode()

    urls = f"{support.start_http_server(alter_proof)},{node.rpc_url}"
    result = support.run_pawl("deposits", "export", "--committee", support.COMMITTEE_PATH, "--rpc-url", urls, check=False)
    if result.returncode:
        return f"export exits {result.returncode}: {result.stderr}"
    Path("bundle.jsonl").write_text(result.stdout)
    totals = support.run_pawl("verify", "--committee", support.COMMITTEE_PATH, "bundle.jsonl").stdout
    if result.stdout.count('{"deposit":') != 2:
        raise support.CheckFailure(
            f"export exits 0, and verify prints {totals.splitlines()[-2:]}, expected 2 deposits of 33 in all"
        )
    return "the bundle has both deposits"


clients.run_check(check_export)
