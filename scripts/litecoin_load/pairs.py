"""Measures two litecoind nodes, which are either direct peers or linked by two pawl signers."""

import argparse
import random
import statistics
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .network import TEMPLATE_REQUEST, Network, RpcClient, UsageMeter
from .transactions import Coin, build_block, sign_payments

COIN_COUNT = 120_000
BLOCK_INTERVAL_S = 0.5
MAX_BATCH_SIZE = 500
# More than a full block has.
BLOCK_TRANSACTION_COUNT = 5400


def start_pair(network: Network, topology: str) -> deque[Coin]:
    coins, (source, target) = network.create_coins(COIN_COUNT), network.enforcing_nodes
    network.start_nodes([source])
    if topology == "direct":
        network.start_nodes([target], [f"-connect=127.0.0.1:{source.peer_port}"])
    else:
        network.start_nodes([target])
        network.start_pawls()
    return coins


def measure_throughput(network: Network, options: argparse.Namespace) -> str:
    """The first node is offered `rate` transactions/s, and the second mines 2 blocks/s."""
    source, target = network.enforcing_nodes
    payments = sign_payments(start_pair(network, options.topology), options.rate * options.duration)
    start_time = time.monotonic()
    end_time = start_time + options.duration

    def send_load() -> int:
        sent_count = 0
        while (now := time.monotonic()) < end_time:
            due_count = min(int((now - start_time) * options.rate), sent_count + MAX_BATCH_SIZE)
            source.send_transactions(payments[sent_count:due_count])
            time.sleep(0.02 * (due_count - sent_count < MAX_BATCH_SIZE))
            sent_count = due_count
        return sent_count

    def mine_continuously() -> None:
        block_time = start_time
        while (block_time := block_time + BLOCK_INTERVAL_S) and time.monotonic() < end_time:
            time.sleep(max(0, block_time - time.monotonic()))
            target.mine_blocks()

    with ThreadPoolExecutor(2) as pool:
        load, mining = pool.submit(send_load), pool.submit(mine_continuously)
        time.sleep(options.duration / 3)
        start_count, meter = target.count_mined(), UsageMeter(network)
        time.sleep(end_time - time.monotonic())
        mined_count = target.count_mined() - start_count
        rate = mined_count / (time.monotonic() - meter.start_time)
        meter.print_usage(mined_count)
        mining.result()
        print(f"sent {load.result()}; the first node's mempool has {source.count_mempool()}")
    return f"{rate:.0f} transactions/s"


def measure_propagation(network: Network, options: argparse.Namespace) -> str:
    """The first site's miner submits full blocks, and the second site's miner has a long poll."""
    source, target = nodes = network.enforcing_nodes
    payment_count = options.mempool_size + BLOCK_TRANSACTION_COUNT * options.block_count
    payments = deque(sign_payments(start_pair(network, options.topology), payment_count))
    is_direct = options.topology == "direct"
    sender, receiver = nodes if is_direct else [it.gateway for it in network.pawls]
    # A direct peer sends compact blocks without an announcement after it has delivered three.
    for _ in range(3):
        source.mine_blocks()
        time.sleep(0.5)

    def call_and_get_time(client: RpcClient, *call: Any) -> tuple[Any, float]:
        return client.call(*call), time.monotonic()

    delays_ms = []
    with ThreadPoolExecutor(3) as pool:
        for index in range(options.block_count):
            missing_count = options.mempool_size - source.count_mempool()
            batch = [payments.popleft() for _ in range(missing_count)]
            for task in [pool.submit(node.send_transactions, batch) for node in nodes]:
                task.result()
            time.sleep(options.block_interval * (3 if index == 0 else 1))
            template = sender.call("getblocktemplate", TEMPLATE_REQUEST)
            block_hash, block = build_block(template)
            long_poll_id = receiver.call("getblocktemplate", TEMPLATE_REQUEST)["longpollid"]
            request = {**TEMPLATE_REQUEST, "longpollid": long_poll_id}
            tasks = [
                pool.submit(call_and_get_time, source, "waitforblock", block_hash, 60_000),
                pool.submit(call_and_get_time, target, "waitforblock", block_hash, 60_000),
                pool.submit(call_and_get_time, receiver, "getblocktemplate", request),
            ]
            time.sleep(0.2 + random.random())
            submit_time = time.monotonic()
            if (reason := sender.call("submitblock", block)) is not None:
                raise RuntimeError(f"block {block_hash} is rejected: {reason}")
            if tasks[2].result()[0]["previousblockhash"] != block_hash:
                raise RuntimeError(f"the template does not extend block {block_hash}")
            source_ms, target_ms, delay_ms = ((it.result()[1] - submit_time) * 1e3 for it in tasks)
            delays_ms.append(delay_ms)
            print(
                f"{len(template['transactions'])} transactions: first tip {source_ms:.0f} ms, "
                f"second tip {target_ms:.0f} ms, template {delay_ms:.0f} ms",
                flush=True,
            )
    return f"{statistics.median(delays_ms):.0f} ms to the template"
