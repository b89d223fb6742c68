#!/usr/bin/env python3
"""A fork that pawl has invalidated, and that a final block rules out, keeps `is_final_only_ready` false.

Steps:
1. Start one signer with a final-only node, finalize three blocks, and stop pawl.
2. A former peer gives the final-only node a fork of 200 blocks on the checkpoint, and disconnects.
3. Start pawl, which invalidates the fork. Finalize 10 other blocks, which the final-only node receives.
4. Read `is_final_only_ready` for 80 s.

Promise: BTC-8 and the table of docs/bitcoin.md, "With a final-only node": after a former peer has left blocks, the
flag is false until pawl is current and has invalidated them. The exchange credits nothing meanwhile, and 200 blocks
take 8 hours on Litecoin.
Expected: the flag is true.
--control has a fork of 2 blocks.
"""

import signal
import sys

import support
from litecoin_payment_support import copy_blocks
from litecoin_support import create_cluster, get_work_chain, start_litecoinds, wait_for_final_tip
from support import CheckFailure, require_setup, run_check, start_node, wait_until


def check_readiness() -> str:
    cluster = create_cluster(1, 1, final_only=True)
    (node,), (enforcing,), final_only, stock = cluster.nodes, cluster.enforcing, cluster.final_only, cluster.stock
    start_litecoinds([enforcing, final_only, stock])
    start_node(node)
    enforcing.mine_blocks(3)
    height = wait_for_final_tip([node], enforcing)

    def is_ready() -> bool:
        return bool(get_work_chain(node).get("is_final_only_ready"))

    require_setup(wait_until(lambda: is_ready() and final_only.call("getblockcount") == height, 20), "the node is not ready")
    support.stop_process(node.process, signal.SIGTERM)
    copy_blocks(enforcing, stock)
    fork_tip = stock.mine_blocks(2 if "--control" in sys.argv else 200)[-1]
    final_only.call("addnode", stock.peer_address, "onetry")
    require_setup(wait_until(lambda: final_only.call("getbestblockhash") == fork_tip, 30), "the node lacks the fork")
    stock.stop()

    start_node(node)
    require_setup(wait_until(lambda: final_only.call("getblockcount") == height, 40), "pawl has not invalidated the fork")
    final_tip = enforcing.mine_blocks(10)[-1]
    wait_for_final_tip([node], enforcing)
    require_setup(wait_until(lambda: final_only.call("getbestblockhash") == final_tip, 20), "the node lacks the final blocks")
    if not wait_until(is_ready, 80):
        states = [(it["role"], it["state"], it.get("reason")) for it in node.get_status()["work_chain"]["nodes"]]
        raise CheckFailure(
            f"is_final_only_ready is false 80 s after the node got the final tip, 10 blocks past the fork; {states}"
        )
    return "is_final_only_ready is true"


if __name__ == "__main__":
    run_check(check_readiness)
