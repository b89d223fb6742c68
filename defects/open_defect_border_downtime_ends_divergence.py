#!/usr/bin/env python3
"""A restart of the border node ends a stored divergence, if the certified chain has grown during its downtime.

Steps:
1. Start one signer with a border node, whose only other peer stands for the public network.
2. The public chain mines an acknowledged payment in a branch of 2 blocks, and the enforcing node mines a conflict of it
   in 1 block. The conflict becomes final. `border_state` is `diverged`, and the payment gets 1015.
3. The border node gets SIGTERM. During its downtime the public branch grows to 8 blocks, and the certified one to 3.
4. The border node starts, and reaches its public peer 5 s later.

Promise: docs/bitcoin-payments.md (error 1015 replaces `failed` while the border node has diverged below the conflict),
and journal/bugs/border-crash-ended-a-divergence.md ("The public chain leaves a fork only for more work").
Expected: the payment is never `failed`, since the public branch has more work at all times.
With --control the certified chain does not grow in step 3. Needs litecoind.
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
    start_node(node)
    enforcing.mine_blocks()
    height = wait_for_final_tip([node], enforcing)
    coin = find_largest_coin(enforcing)
    (payment_hash, payment), (conflict_hash, conflict) = (
        create_transaction([coin], [(coin[2] - fee, OPEN_SCRIPT)]) for fee in (2000, 9000)
    )
    node.get_result("pawl_sendTransaction", transaction=payment)
    require_setup(wait_until(lambda: public.call("getblockcount") == height, 20), "the public node lacks the final block")
    stop_process(node.process, signal.SIGTERM)
    public.call("sendrawtransaction", payment)
    public_tip = public.mine_blocks(2)[-1]
    require_setup(wait_until(lambda: border.call("getbestblockhash") == public_tip, 20), "the border node is behind")
    enforcing.call("sendrawtransaction", conflict)
    enforcing.mine_blocks()
    # The border node is offline until the conflict is final, as in a partition.
    border.stop()
    start_node(node)
    wait_for_final_tip([node], enforcing)
    border.start(connect=public.peer_address)
    require_setup(wait_until(lambda: get_work_chain(node).get("border_branch_work"), 30), "no divergence is stored")
    first_status = get_payment_status(node, payment_hash)
    require_setup(first_status == "1015", f"the payment is `{first_status}` beside the divergence")

    border.stop()
    public.mine_blocks(6)
    if not IS_CONTROL:
        enforcing.mine_blocks(2)
        wait_for_final_tip([node], enforcing)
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
    require_setup(public.call("gettxout", payment_hash, 0)["confirmations"] == 8, "the public chain lacks the payment")
    if any(status == "failed" for _, status, _ in answers):
        raise CheckFailure(f"a payment with 8 public confirmations is `failed` by {conflict_hash}: {answers}")
    return f"the answers are {answers}"


if __name__ == "__main__":
    run_check(check_payment)
