#!/usr/bin/env python3
"""One archive that `bootstrap_addresses` reaches at two addresses counts as two copies.

A host name with two address records (IPv4 and IPv6, or two interfaces) has that effect. Here the first archive listens on
all addresses of a private network namespace (loopback only), and is listed as 127.0.0.1 and 127.0.0.2.
Steps: start two archives and a node with a retention of 10 s. Once it has pruned, stop the second archive.
Promises: PRUNE-8 and docs/pruning.md: "once two have confirmed, every deletion needs two, so that one faulty archive
or lost disk loses nothing".
Expected: for TIMEOUT_S, the node deletes no checkpoint that the second archive lacks.
--control lists the first archive as 127.0.0.1 only. Requires root, `unshare` and `ip`.
"""

import signal
import sys

import signers_standby_support as partition
import storage_support
import support

partition.enter_network_namespace()
IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 80
support.CHECK_TIMEOUT_S = 240


def check_pruning() -> str:
    first, second, pruning_node = nodes = support.create_network(3, "--signers", 1, "--term-length", 3, "--lock-time", "1day")
    port = partition.get_peer_port(first)
    first.edit_config(f'listen_address = "127.0.0.1:{port}"', f'listen_address = "0.0.0.0:{port}"')
    first_addresses = [f"127.0.0.{index}:{port}" for index in ((1,) if IS_CONTROL else (1, 2))]
    pruning_node.set_bootstrap_addresses(*first_addresses, second.peer_address)
    storage_support.set_retention(pruning_node, "10s")
    for node in nodes:
        support.start_node(node)

    def get_first_height() -> int:
        return int(pruning_node.get_status().get("first_retained_height", 0))

    support.require_setup(support.wait_until(lambda: get_first_height() > 25, 90), "the node does not prune")
    support.stop_process(second.process, signal.SIGTERM)
    second_height = first.get_height()
    if support.wait_until(lambda: get_first_height() > second_height + 10, TIMEOUT_S):
        raise support.CheckFailure(
            f"first_retained_height is {get_first_height()}, but the second archive stopped by checkpoint {second_height}"
        )
    return f"first_retained_height={get_first_height()}: {pruning_node.get_status().get('pruning_blocked_reason')}"


support.run_check(check_pruning)
