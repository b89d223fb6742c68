#!/usr/bin/env python3
"""A stock node that stops receiving blocks halts crediting under a limit, without a warning or an alert for 4 hours.

Steps, with a limit of 0 below 6 confirmations, and Prometheus with deploy/alerts.yml:
1. A deposit is final and has 2 confirmations on the stock node, so it waits as usual.
2. The stock node gets no more blocks, as when it loses its peers. It still answers.
3. The certified chain grows by a block every second for 200 s.

Promise: LIMIT-4 and docs/activation.md (`PawlCreditingHeld` fires if the limit holds a checkpoint that more blocks will
not release). The limit suppresses `PawlDepositsStalled` and `PawlDepositsBehind`.
Expected: an alert of the service fires.
With --control, the stock node stops one block earlier, below the deposit's checkpoint.
It needs litecoind and prometheus, and runs from the repository's root.
"""

import credits_support as credits
import exchange_support as exchange
import operator_support
import support

support.CHECK_TIMEOUT_S = 330


def check_alert() -> str:
    network, stock = exchange.Network(), exchange.LitecoinNode("stock")
    node, metrics_port = network.launch_signer(), support.allocate_ports()
    address = network.litecoin.create_wallet("exchange").create_address()
    support.write_addresses(address)
    network.customer.call_rpc("sendtoaddress", address, 1)
    network.finalize_block()
    last_height = network.litecoin.call_rpc("getblockcount") + (-1 if exchange.IS_CONTROL else 1)
    network.finalize_block()
    for height in range(1, last_height + 1):
        stock.call_rpc("submitblock", network.litecoin.call_rpc("getblock", network.litecoin.call_rpc("getblockhash", height), 0))
    options = ("--stock-node-url", stock.url, "--max-unconfirmed-amount", 0, "--min-confirmation-count", 6)
    exchange.start_deposits(node, *options, "--metrics-address", f"127.0.0.1:{metrics_port}")
    credits.require_within(lambda: credits.read_metrics(metrics_port).get("limit_reached"), 30, "the limit holds")
    url = operator_support.start_prometheus({"pawl-deposits": [f"127.0.0.1:{metrics_port}"]})
    network.start_miner(1)
    if support.wait_until(lambda: operator_support.list_firing_alerts(url), 200):
        return f"{operator_support.list_firing_alerts(url)} fires"
    metrics, lag = credits.read_metrics(metrics_port), network.litecoin.call_rpc("getblockcount") - last_height
    raise support.CheckFailure(
        f"the stock node is {lag} blocks behind and nothing is credited, but no alert fires; "
        f"stock_node_problem={metrics['stock_node_problem']}, lag_checkpoints={metrics.get('lag_checkpoints')}, "
        f"warning_count={support.read_log('deposits').count(' WARN ')}"
    )


support.run_check(check_alert)
