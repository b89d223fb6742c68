"""FRESH-9: a node without a link to members stays current on the leases that its bootstrap peer relays.

One signer and HOP_COUNT idle relays form a line on loopback: each relay lists a proxy to the previous node, which accepts
one connection, and every node advertises a closed port. So no other link exists.
All round trips are below 10 ms. --control uses 3 relays.

Expected: the last relay passes /ready throughout 30 s in which finality advances.
"""

import socket
import sys
import threading
import time

import load_support
import support

HOP_COUNT = 3 if "--control" in sys.argv else 10
OBSERVATION_S = 30


def start_single_use_proxy(node: support.Node) -> str:
    """Forward the first connection to `node`, refuse all later ones, and return the proxy's address."""
    proxy_port, is_connected = support.allocate_ports(), threading.Event()
    listener = socket.create_server(("127.0.0.1", proxy_port))
    is_connected.set()

    def accept_connection() -> None:
        with listener:
            client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", int(node.peer_address.rpartition(":")[2])))
        for source, target in ((client, server), (server, client)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=load_support.forward_bytes, args=(source, target, is_connected), daemon=True).start()

    threading.Thread(target=accept_connection, daemon=True).start()
    return f"127.0.0.1:{proxy_port}"


def check() -> str:
    nodes = support.create_network(HOP_COUNT + 1, "--signers", 1)
    nodes[0].set_bootstrap_addresses()
    for previous, node in zip(nodes, nodes[1:]):
        node.set_bootstrap_addresses(start_single_use_proxy(previous))
        node.remove_config_section("miner")
    for node in nodes:
        node.edit_config(r"advertised_address = .*", f'advertised_address = "127.0.0.1:{support.allocate_ports()}"')
        support.start_node(node)
        support.require_setup(support.wait_until(node.get_status, 5), f"{node.name} does not respond")
    support.wait_for_height(nodes, 8)
    peer_counts = [node.get_status()["peer_count"] for node in nodes]
    support.require_setup(peer_counts == [1] + [2] * (HOP_COUNT - 1) + [1], f"the nodes have the peer counts {peer_counts}")
    start_height, deadline = nodes[0].get_height(), time.monotonic() + OBSERVATION_S
    failure_counts, sample_count = [0] * len(nodes), 0
    while time.monotonic() < deadline:
        sample_count += 1
        for index, node in enumerate(nodes):
            failure_counts[index] += not node.is_ready()
        time.sleep(0.1)
    support.require_setup(nodes[0].get_height() >= start_height + 10, "finality has not advanced")
    message = f"/ready failed in {failure_counts} of {sample_count} samples, by the number of hops from the signer"
    if failure_counts[-1]:
        raise support.CheckFailure(message)
    return message


support.run_check(check)
