"""Ten sites with full mempools deliver payments while a stock node mines a heavier fork."""

import argparse
import contextlib
import itertools
import random
import threading
import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor

from .network import CALL_ERRORS, TEMPLATE_REQUEST, Litecoind, Network, Pawl, UsageMeter, wait_until
from .transactions import Transaction, build_block, sign_payments

BASE_RATE, BURST_RATE = 50, 150
BURST_PERIOD_S, BURST_DURATION_S = 60, 15
# A full block has this many transactions.
BLOCK_TRANSACTION_COUNT = 5000
# This many transactions overfill 1 MB of a mempool.
FILL_COUNT_PER_MB = 850
# The least fee rates. Each transaction pays up to twice as much.
FILL_FEE_RATE, BACKGROUND_FEE_RATE, PAYMENT_FEE_RATE = 0.1, 0.25, 0.5
# Regtest's block reward is too low for the default rates.
FEE_ARGUMENTS = [
    f"-{it}=0.0000009" for it in ("minrelaytxfee", "incrementalrelayfee", "blockmintxfee")
]
# The stock pool has 70% of the hash rate.
FORK_RATE_FACTOR = 7 / 3
DRAIN_TIMEOUT_S = 300


def list_send_times(duration_s: int) -> list[float]:
    """Return the seconds from the start at which payments are due."""
    times = []
    for second in range(duration_s):
        is_burst = second % BURST_PERIOD_S >= BURST_PERIOD_S - BURST_DURATION_S
        rate = BURST_RATE if is_burst else BASE_RATE
        times += [second + index / rate for index in range(rate)]
    return times


class Run:
    """The state that the threads of one measurement share. Site 0 is the exchange's."""

    def __init__(self, network: Network, options: argparse.Namespace) -> None:
        self.network, self.options = network, options
        self.start_time = time.monotonic()
        self.stop_event = threading.Event()
        self.due_times: dict[str, float] = {}
        self.final_times: dict[str, float] = {}
        self.errors: list[str] = []

    def wait_for_time(self, elapsed_s: float) -> bool:
        """Return False if the run has stopped."""
        return not self.stop_event.wait(self.start_time + elapsed_s - time.monotonic())

    def send_payment(self, payment: Transaction, pawl: Pawl | None) -> None:
        """Repeat until `pawl`, or else the stock node, has accepted `payment`."""
        while not self.stop_event.is_set():
            try:
                if pawl:
                    pawl.call("pawl_sendTransaction", transaction=payment.hex)
                else:
                    self.network.border_node.call("sendrawtransaction", payment.hex, 0)
                return
            except CALL_ERRORS as error:
                self.errors.append(f"submission: {str(error).partition(': ')[2][:70]}")
                time.sleep(1)

    def send_payments(self, payments: list[Transaction], send_times: list[float]) -> None:
        """The load is open-loop. Every second payment enters through the stock node."""
        with ThreadPoolExecutor(64) as pool:
            for index, (payment, send_time) in enumerate(zip(payments, send_times, strict=True)):
                self.wait_for_time(send_time)
                self.due_times[payment.txid] = self.start_time + send_time
                pawl = random.choice(self.network.pawls) if index % 2 else None
                pool.submit(self.send_payment, payment, pawl)

    def send_background(self, transactions: list[Transaction], rate: int) -> None:
        for second in range(self.options.duration):
            self.wait_for_time(second)
            self.network.border_node.send_transactions(transactions[second * rate :][:rate])

    def mine_blocks(self) -> None:
        """A random site's pool mines each block, through its gateway."""
        for index in itertools.count(1):
            if not self.wait_for_time(index * self.options.block_interval):
                return
            gateway = random.choice(self.network.pawls).gateway
            try:
                template = gateway.call("getblocktemplate", TEMPLATE_REQUEST)
                if reason := gateway.call("submitblock", build_block(template)[1]):
                    self.errors.append(f"block: {reason}")
            except CALL_ERRORS as error:
                self.errors.append(f"gateway: {str(error).partition(': ')[2][:70]}")

    def mine_fork(self) -> None:
        """After a third of the run, replace the newest final block, and outpace the pools."""
        node, duration_s = self.network.border_node, self.options.duration
        self.wait_for_time(duration_s / 3)
        root_height = self.network.pawls[0].get_finalized_height()
        root_hash, tip_height = node.call("getblockhash", root_height), node.call("getblockcount")
        node.call("invalidateblock", root_hash)
        node.mine_blocks(tip_height - root_height + 3)
        node.call("reconsiderblock", root_hash)
        interval_s = self.options.block_interval / FORK_RATE_FACTOR
        while time.monotonic() < self.start_time + duration_s and not self.stop_event.wait(
            interval_s
        ):
            node.mine_blocks()

    def record_final_times(self, height: int) -> None:
        pawl, node = self.network.pawls[0], self.network.enforcing_nodes[0]
        while not self.stop_event.wait(0.1):
            finalized_height, now = pawl.get_finalized_height(), time.monotonic()
            while height < finalized_height:
                height += 1
                for txid in node.call("getblock", node.call("getblockhash", height))["tx"]:
                    self.final_times[txid] = now

    def count_final_statuses(self, payments: list[Transaction]) -> int:
        """Ask a random site for each of `payments`."""

        def is_final(payment: Transaction) -> bool:
            pawl, transaction_hash = random.choice(self.network.pawls), f"0x{payment.txid}"
            reply = pawl.call("pawl_getTransaction", transaction_hash=transaction_hash)
            return bool(reply["status"] == "final")

        with ThreadPoolExecutor(8) as pool:
            return sum(pool.map(is_final, payments))


def describe_mempool(node: Litecoind) -> str:
    info = node.call("getmempoolinfo")
    return f"{info['size']} transactions, {info['usage'] / info['maxmempool']:.0%} full"


def measure_sites(network: Network, options: argparse.Namespace) -> str:
    """Sites with full mempools deliver 50 payments/s, and bursts of 150, through a stock fork."""
    send_times, fill_count = (
        list_send_times(options.duration),
        FILL_COUNT_PER_MB * options.mempool_mb,
    )
    # Payments and background together fill each block, so the mempools stay full.
    capacity = BLOCK_TRANSACTION_COUNT / options.block_interval
    background_rate = max(0, int(capacity - len(send_times) / options.duration))
    counts = [fill_count, background_rate * options.duration, len(send_times)]
    coins = network.create_coins(sum(counts))
    fill, background, payments = (
        sign_payments(deque(coins.pop() for _ in range(count)), count, fee_rate)
        for count, fee_rate in zip(
            counts, [FILL_FEE_RATE, BACKGROUND_FEE_RATE, PAYMENT_FEE_RATE], strict=True
        )
    )
    nodes = [*network.enforcing_nodes, network.border_node]
    arguments = [f"-maxmempool={options.mempool_mb}", *FEE_ARGUMENTS]
    network.start_nodes(network.enforcing_nodes, arguments)
    # The clients' calls wait there while the node builds its fork.
    network.start_nodes([network.border_node], [*arguments, "-rpcworkqueue=256"])
    with ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(lambda node: node.send_transactions(fill), nodes))
    network.start_pawls()
    exchange, exchange_node = network.pawls[0], network.enforcing_nodes[0]
    print(f"mempool at the start: {describe_mempool(exchange_node)}", flush=True)

    run, meter = Run(network, options), UsageMeter(network)
    with ThreadPoolExecutor(5) as pool:
        tasks = [
            pool.submit(run.send_payments, payments, send_times),
            pool.submit(run.send_background, background, background_rate),
            pool.submit(run.mine_blocks),
            pool.submit(run.mine_fork),
            pool.submit(run.record_final_times, exchange.get_finalized_height()),
        ]
        try:
            run.wait_for_time(options.duration)
            meter.print_usage(len(payments) + len(background))
            print(f"mempool at the end: {describe_mempool(exchange_node)}")
            status = exchange.call("pawl_getStatus")
            fork_height = network.border_node.call("getblockcount")
            border_state = status["work_chain"]["border_state"]
            print(f"tip {status['tip_height']}, stock tip {fork_height}, {border_state}")
            print(f"errors so far: {dict(Counter(run.errors))}", flush=True)
            with contextlib.suppress(TimeoutError):
                wait_until(
                    "each payment is final",
                    lambda: all(it.txid in run.final_times for it in payments),
                    DRAIN_TIMEOUT_S,
                )
        finally:
            run.stop_event.set()
    for task in tasks:
        task.result()
    height = exchange.get_finalized_height()
    wait_until(
        f"each site has finalized block {height}",
        lambda: all(it.get_finalized_height() >= height for it in network.pawls),
        60,
    )
    print(f"errors: {dict(Counter(run.errors))}")
    final_count = run.count_final_statuses(payments)
    waits_s = sorted(
        run.final_times.get(txid, float("inf")) - due_time - options.delay
        for txid, due_time in run.due_times.items()
    )
    result = f"{final_count} of {len(payments)} payments are final; wait beyond the delay: "
    result += f"median {waits_s[len(waits_s) // 2]:.1f} s, "
    result += f"p99 {waits_s[len(waits_s) * 99 // 100]:.1f} s, longest {waits_s[-1]:.1f} s"
    if final_count < len(payments) or fork_height <= status["tip_height"]:
        raise SystemExit(f"a payment is not final, or the fork is not heavier: {result}")
    return result
