#!/usr/bin/env python3
"""A second manual `invalidateblock` of a valid certified block makes pawl report that the block is invalid.

Steps:
1. Start one signer, and finalize 200 blocks.
2. Call `invalidateblock` for the first of them on the enforcing node. pawl reconsiders it.
3. Do so again, while polling pawl_getWorkChain.

Promise: rule B26. `is_certified_block_rejected` means that the node's rules differ from those of the signers' nodes,
and its critical alert, which has no `for`, says to stop crediting.
Expected: the flag is never true, and no error says that the block is invalid.
--control invalidates another block in step 3.
"""

import sys
import threading
import time

import support
from litecoin_support import create_cluster, get_work_chain, wait_for_final_tip
from support import CheckFailure, require_setup, run_check, start_node, wait_until


def check_rejection() -> str:
    cluster = create_cluster(1, 1)
    (node,), (enforcing,) = cluster.nodes, cluster.enforcing
    enforcing.start()
    start_node(node)
    block_hashes = enforcing.mine_blocks(200)
    wait_for_final_tip([node], enforcing, 90)
    rejection_times: list[float] = []

    def poll_flag() -> None:
        for _ in range(20_000):
            if get_work_chain(node).get("is_certified_block_rejected"):
                rejection_times.append(time.monotonic())
            time.sleep(0.005)

    threading.Thread(target=poll_flag, daemon=True).start()
    for block_hash in (block_hashes[0], block_hashes[1 if "--control" in sys.argv else 0]):
        enforcing.call("invalidateblock", block_hash)
        has_returned = wait_until(lambda: enforcing.call("getbestblockhash") == block_hashes[-1], 60)
        require_setup(has_returned, "the enforcing node has not returned to the certified chain")
        time.sleep(3)
    errors = [line for line in support.read_log(node.name).splitlines() if "certified block invalid" in line]
    if rejection_times or errors:
        duration_s = rejection_times[-1] - rejection_times[0] if rejection_times else 0
        raise CheckFailure(
            f"is_certified_block_rejected was true in {len(rejection_times)} polls over {duration_s:.2f} s: {errors}"
        )
    return "no certified block was reported as rejected"


if __name__ == "__main__":
    run_check(check_rejection)
