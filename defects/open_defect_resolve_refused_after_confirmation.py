#!/usr/bin/env python3
"""`resolve KEY credit` says that the stock node has yet to confirm a transfer that it has confirmed.

The confirmation reaches the database only with a later checkpoint, so in a pause of finality the refusal has no end.

Steps:
1. Beside Litecoin, run `pawl deposits` with a credit limit and --min-confirmation-count 3.
2. One deposit address pays another. The transfer becomes final, and is held.
3. Finality pauses. The stock node gets 10 more blocks, and `unconfirmed_amount` falls to 0.
4. Repeat `pawl deposits resolve KEY credit` for 60 s.

Promise: LIMIT-4 and ROLE-4. docs/activation.md: `resolve` exits with 75 "while the transfer is unconfirmed".
Expected: it exits with 0.
With --control finality continues in step 3. Needs litecoind.
"""

import signal
import subprocess

import credits_support as credits
import exchange_support as exchange
import support

RESOLVE_TIMEOUT_S = 60


def check_resolve() -> str:
    network, stock_node, port = exchange.Network(), exchange.LitecoinNode("stock"), support.allocate_ports()
    litecoin, node = network.litecoin, network.launch_signer()
    wallet = litecoin.create_wallet("exchange")
    addresses = [wallet.create_address() for _ in range(2)]
    support.write_addresses(*addresses)
    limit = ("--max-unconfirmed-amount", 100 * exchange.COIN, "--min-confirmation-count", 3)
    exchange.start_deposits(node, *limit, "--stock-node-url", stock_node.url, "--metrics-address", f"127.0.0.1:{port}")
    network.customer.call_rpc("sendtoaddress", addresses[0], 5)
    network.finalize_block()
    wallet.call_rpc("sendtoaddress", addresses[1], 1)
    exchange.wait_for_cursor(network.finalize_block())
    ((key,),) = credits.query_sqlite("SELECT transaction_hash || ':' || output_index FROM pawl_held_transfers")

    if not credits.IS_CONTROL:
        support.stop_process(node.process, signal.SIGTERM)
    network.mine_blocks(10)
    for height in range(1, litecoin.call_rpc("getblockcount") + 1):
        stock_node.call_rpc("submitblock", litecoin.call_rpc("getblock", litecoin.call_rpc("getblockhash", height), 0))
    credits.require_within(lambda: credits.read_metrics(port)["unconfirmed_amount"] == 0, 20, "unconfirmed_amount is 0")
    if credits.IS_CONTROL:
        network.finalize_block()

    def run_resolve() -> subprocess.CompletedProcess[str]:
        return support.run_pawl("deposits", "resolve", key, "credit", check=False)

    if not support.wait_until(lambda: run_resolve().returncode == 0, RESOLVE_TIMEOUT_S):
        result = run_resolve()
        raise support.CheckFailure(
            f"resolve exits with {result.returncode} {RESOLVE_TIMEOUT_S} s after the transfer's 11th confirmation: {result.stderr}"
        )
    return "the transfer is credited"


support.run_check(check_resolve)
