#!/usr/bin/env python3
"""A signer that a recovery leaves out as untrusted regains its stake by starting its node, and can then halt the chain.

docs/recovery.md: "If 40% of the stake is lost, 20% that is malicious becomes a third, so leave out the export of a
signer that you do not trust."

Steps, on the built-in chain:
1. Five signers have 20% each. Two are lost for good. Two survivors recover, and leave out the export of the third.
2. The third starts an unchanged node on the published genesis, with an empty guard_directory.
3. Once it has seats, it stops.

Promise: B1, LIVE-3; docs/recovery.md, first paragraph ("Only their stake counts there") and The report.
Expected: the omitted signer stays below 100 seats, and finality continues without it.
With --control, it does not start its node.
"""

import shutil
import signal

import operator_support
import operator_upgrade_support as upgrade
import signers_support
import support


def check_seats() -> str:
    nodes = support.start_network(5, "--signers", 5, "--term-length", 6)
    survivors, untrusted = nodes[:2], nodes[2]
    support.wait_for_height(nodes, 4)
    for node in nodes[3:]:
        support.stop_process(node.process)
    upgrade.wait_for_status(survivors[0], "finality", "paused")
    for node in nodes[:3]:
        support.stop_process(node.process, signal.SIGTERM)
        node.set_bootstrap_addresses(*(other.peer_address for other in survivors if other is not node))
    operator_support.recover_network(survivors, [untrusted], upgrade.GENESIS_PATH, "recovery")
    operator_support.start_nodes(survivors)
    if not upgrade.IS_CONTROL:
        shutil.rmtree(untrusted.config_path.with_name("guard"))
        support.start_node(untrusted)
    support.wait_for_height(survivors, 32, 90)
    seat_count = 0
    if not upgrade.IS_CONTROL:
        seat_count = untrusted.get_signer_status()["seats"]
        support.stop_process(untrusted.process)
    if signers_support.measure_resume_time(survivors[0], 30, 3) is None:
        raise support.CheckFailure(
            f"the omitted signer has {seat_count} of 300 seats, and finality is "
            f"{survivors[0].get_status()['finality']} 30 s after it stopped"
        )
    return f"the omitted signer has {seat_count} seats, and finality continues"


support.run_check(check_seats)
