#!/usr/bin/env python3
"""One false `chainwork` of the border node keeps a divergence for good, also beside an honest border node.

Steps:
1. Start one signer, whose border node is behind a loopback proxy and on a stale block that competes with a final one.
   The proxy adds 2^100 to the `chainwork` of that block.
2. The operator stops pawl, and configures the border node without the proxy. That node follows the certified chain.
3. The enforcing node mines a conflict of an acknowledged payment, and 20 more blocks, which become final.

Promise: BTC-21 and docs/bitcoin.md (`diverged` means that the border node's chain conflicts with the checkpoint).
Expected: `border_state` is `agreed`, and the payment is `failed`.
With --control the proxy changes nothing. Needs litecoind.
"""

import base64
import contextlib
import http.client
import json
import signal
import sys
from typing import Any

from litecoin_support import create_cluster, get_work_chain, wait_for_final_tip
from support import CheckFailure, require_setup, run_check, start_http_server, start_node, stop_process, wait_until
from suspected_payment_support import OPEN_SCRIPT, create_transaction, find_largest_coin, get_payment_status

IS_CONTROL = "--control" in sys.argv


def check_divergence() -> str:
    cluster = create_cluster(1, 1, border=True, delay="1s")
    (node,), (enforcing,), border = cluster.nodes, cluster.enforcing, cluster.border
    border.start(wait=False)
    enforcing.start("-mempoolreplacement=1")
    border.wait_for_rpc()
    (stale_hash,) = border.mine_blocks()

    def alter_reply(reply: dict[str, Any]) -> dict[str, Any]:
        result = reply.get("result")
        if isinstance(result, dict) and result.get("hash") == stale_hash and "chainwork" in result and not IS_CONTROL:
            result["chainwork"] = f"{int(result['chainwork'], 16) + 2**100:064x}"
        return reply

    def forward_request(body: bytes) -> tuple[int | None, bytes]:
        cookie = base64.b64encode((border.directory / "regtest/.cookie").read_bytes()).decode()
        connection = http.client.HTTPConnection("127.0.0.1", border.first_port + 1, timeout=30)
        with contextlib.closing(connection):
            connection.request("POST", "/", body, {"Authorization": f"Basic {cookie}"})
            reply = json.loads(connection.getresponse().read())
        return 200, json.dumps(list(map(alter_reply, reply)) if isinstance(reply, list) else alter_reply(reply)).encode()

    border_url, proxy_url = f"http://127.0.0.1:{border.first_port + 1}", start_http_server(forward_request)
    node.edit_config(border_url, proxy_url)
    enforcing.mine_blocks()
    start_node(node)
    wait_for_final_tip([node], enforcing)
    require_setup(wait_until(lambda: get_work_chain(node).get("border_branch_work"), 20), "no divergence is stored")
    stop_process(node.process, signal.SIGTERM)
    node.edit_config(proxy_url, border_url)
    start_node(node)
    require_setup(wait_until(node.is_ready, 20), "the node is not ready after its restart")
    coin = find_largest_coin(enforcing)
    (payment_hash, payment), (_, conflict) = (create_transaction([coin], [(coin[2] - fee, OPEN_SCRIPT)]) for fee in (2000, 9000))
    node.get_result("pawl_sendTransaction", transaction=payment)
    enforcing.call("sendrawtransaction", conflict)
    tip_hash = enforcing.mine_blocks(21)[-1]
    wait_for_final_tip([node], enforcing)
    require_setup(wait_until(lambda: border.call("getbestblockhash") == tip_hash, 20), "the border node is behind")
    is_failed = wait_until(lambda: get_payment_status(node, payment_hash) == "failed", 8)
    fields = {key: value for key, value in get_work_chain(node).items() if key.startswith("border")}
    result = f"the border node has the final tip, the payment is `{get_payment_status(node, payment_hash)}`, and {fields}"
    if not is_failed:
        raise CheckFailure(result)
    return result


if __name__ == "__main__":
    run_check(check_divergence)
