#!/usr/bin/env python3
"""A crash that returns the border node to an older stale block discards the stored work of a newer divergence.

Steps:
1. Start one signer with a border node, whose only other peer stands for the public network.
2. The border node is on a stale block, and flushes its state, as it does daily and at each restart. The next certified
   block ends that divergence.
3. The public chain mines an acknowledged payment in a branch of 6 blocks, and the enforcing node mines a conflict of it
   in 1 block. The conflict becomes final. `border_state` is `diverged`, and the payment gets 1015.
4. The border node is killed, and starts on the stale block. It reaches its public peer 5 s later.

Promise: rule B25 (a divergence is stored "until that node has another chain with more work than the fork had").
Expected: the payment is never `failed`.
With --control the border node does not flush in step 2. Needs litecoind.
"""

import signal
import sys
import time

from litecoin_support import create_cluster, get_work_chain, wait_for_final_tip
from support import CheckFailure, require_setup, run_check, start_node, stop_process, wait_until
from suspected_payment_support import OPEN_SCRIPT, create_transaction, find_largest_coin, get_payment_status

IS_CONTROL = "--control" in sys.argv


def check_payment() -> str:
    cluster = create_cluster(1, 1, border=True, delay="1s")
    (node,), (enforcing,), border, public = cluster.nodes, cluster.enforcing, cluster.border, cluster.stock
    public.start(wait=False)
    enforcing.start("-mempoolreplacement=1")
    public.wait_for_rpc()
    border.start(connect=public.peer_address)
    stale_hash = public.mine_blocks()[0]
    require_setup(wait_until(lambda: border.call("getbestblockhash") == stale_hash, 20), "the border node is behind")
    if not IS_CONTROL:
        border.call("gettxoutsetinfo")
    enforcing.mine_blocks(2)
    start_node(node)
    height = wait_for_final_tip([node], enforcing)
    coin = find_largest_coin(enforcing)
    (payment_hash, payment), (conflict_hash, conflict) = (
        create_transaction([coin], [(coin[2] - fee, OPEN_SCRIPT)]) for fee in (2000, 9000)
    )
    node.get_result("pawl_sendTransaction", transaction=payment)
    require_setup(wait_until(lambda: public.call("getblockcount") == height, 20), "the public node lacks the final block")
    stop_process(node.process, signal.SIGTERM)
    public.call("sendrawtransaction", payment)
    public_tip = public.mine_blocks(6)[-1]
    require_setup(wait_until(lambda: border.call("getbestblockhash") == public_tip, 20), "the border node is behind")
    enforcing.call("sendrawtransaction", conflict)
    enforcing.mine_blocks()
    # The border node is offline until the conflict is final, as in a partition.
    border.stop(signal.SIGKILL)
    start_node(node)
    wait_for_final_tip([node], enforcing)
    border.start(connect=public.peer_address)
    require_setup(wait_until(lambda: get_work_chain(node).get("border_branch_work") == "12", 30), "no divergence is stored")
    first_status = get_payment_status(node, payment_hash)
    require_setup(first_status == "1015", f"the payment is `{first_status}` beside the divergence")

    border.stop(signal.SIGKILL)
    border.start()
    start_time, has_peer = time.monotonic(), False
    answers: list[tuple[float, str, str | None]] = []
    while (elapsed_s := time.monotonic() - start_time) < 8:
        if elapsed_s > 5 and not has_peer:
            border.call("addnode", public.peer_address, "onetry")
            has_peer = True
        answer = (get_payment_status(node, payment_hash), get_work_chain(node).get("border_state"))
        if not answers or answers[-1][1:] != answer:
            answers.append((round(elapsed_s, 2), *answer))
        time.sleep(0.02)
    require_setup(public.call("gettxout", payment_hash, 0)["confirmations"] == 6, "the public chain lacks the payment")
    if any(status == "failed" for _, status, _ in answers):
        raise CheckFailure(f"a payment with 6 public confirmations is `failed` by {conflict_hash}: {answers}")
    return f"the answers are {answers}"


if __name__ == "__main__":
    run_check(check_payment)
