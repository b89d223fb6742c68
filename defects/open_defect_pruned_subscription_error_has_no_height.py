#!/usr/bin/env python3
"""PRUNE-2: a request that needs pruned history gets 1007 with data.first_retained_height.

A pruning node hangs for longer than its retention, and continues from a snapshot. Its open subscriptions then end with
a plain string as `error`, which has no `code` and no `data`; docs/rpc.md says that such a notification means a conflict.
With --control the subscription is opened after the snapshot, and gets the documented error. Needs aiohttp.
"""

import asyncio
import signal
import sys

import aiohttp

import support
from support import CheckFailure, create_network, require_setup, start_node, wait_for_height, wait_until

support.CHECK_TIMEOUT_S = 100


def skip_history(signer, node):
    node.process.send_signal(signal.SIGSTOP)
    height = signer.get_height()
    require_setup(
        wait_until(lambda: signer.get_status().get("first_retained_height", 0) > height + 20, 60), "the signer has not pruned"
    )
    node.process.send_signal(signal.SIGCONT)
    require_setup(
        wait_until(lambda: node.get_status().get("first_retained_height", 0) > height + 10, 25),
        "the node has installed no snapshot",
    )


async def read_error(signer, node):
    if "--control" in sys.argv:
        await asyncio.to_thread(skip_history, signer, node)
    async with aiohttp.ClientSession() as session, session.ws_connect(node.rpc_url) as socket:
        await socket.send_json({"jsonrpc": "2.0", "id": 1, "method": "pawl_subscribeCertificates", "params": {"height": 1}})
        if "error" in (message := await socket.receive_json(timeout=10)):
            return message["error"]
        await asyncio.to_thread(skip_history, signer, node)
        for _ in range(60):
            if "error" in (parameters := (await socket.receive_json(timeout=10))["params"]):
                return parameters["error"]
    raise support.SetupError("the subscription has not ended")


def check():
    signer, node = nodes = create_network(2, "--signers", 1, "--term-length", 3, "--lock-time", "1h")
    for item in nodes:
        item.config_path.write_text(item.config_path.read_text() + '\n[history]\nretention = "3s"\nrequire_archive = false\n')
        start_node(item)
    wait_for_height(nodes, 2)
    error = asyncio.run(read_error(signer, node))
    if not (isinstance(error, dict) and error.get("code") == 1007 and error["data"]["first_retained_height"]):
        raise CheckFailure(f"the subscription ended with the error {error!r}, expected code 1007 with data.first_retained_height")
    return f"the error is {error}"


support.run_check(check)
