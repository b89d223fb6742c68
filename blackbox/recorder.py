"""The clients: payers, exchanges and auditors. They record and judge nothing."""

import asyncio
import dataclasses
import gzip
import itertools
import json
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Coroutine
from typing import Any, TextIO

from .commands import Commands
from .encoding import Json
from .rpc import NodeClient
from .run import AUDIT_TIMEOUT_S, DRAIN_TIMEOUT_S, FORMAT_VERSION, Run
from .scenario import Fault
from .wallet import Account

FUNDING_AMOUNT = 10**11
SENDER_COUNT = 16
CONCURRENT_WITHDRAWAL_COUNT = 3
REFUSED = ConnectionRefusedError.__name__
MEMOS = ["", "order 7", "é漢\0\"'\\\n", "x" * 128]


class Recorder:
    def __init__(self, run: Run, history: TextIO) -> None:
        self.run = run
        self.history = history
        self.manifest = run.read_json("manifest.json")
        self.clients = [
            NodeClient(index, node["rpc_url"], self.write_event)
            for index, node in enumerate(self.manifest["nodes"])
        ]
        rpc_urls = [node["rpc_url"] for node in self.manifest["nodes"]]
        self.commands = Commands(run, rpc_urls, self.write_event)
        self.random = random.Random(run.seed)
        self.senders = [Account(f"sender-{index}") for index in range(SENDER_COUNT)]
        self.double_spenders = {
            index: Account(f"double-spender-{index}")
            for index, fault in enumerate(run.scenario.faults)
            if fault.double_spends
        }
        self.recipients = [Account(f"recipient-{index}").address for index in range(20)]
        self.tasks: set[asyncio.Task[None]] = set()
        self.known_blocks = {self.manifest["chain_id"]}
        self.checkpoint_height = 0
        self.cursors: list[str | None] = [None]
        self.final_hashes: list[str] = []
        self.transfers: dict[str, Json] = {}
        self.pending_nonces: set[tuple[str, int]] = set()
        self.acknowledged: dict[int, list[Json]] = defaultdict(list)

    def write_event(self, event: Json) -> None:
        self.history.write(json.dumps(event, separators=(",", ":")) + "\n")
        if isinstance(result := event.get("result"), dict):
            height = result.get("checkpoint_height") or 0
            self.checkpoint_height = max(self.checkpoint_height, height)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.write_event({"type": "client_error", "message": repr(task.exception())})

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)

    async def fund_account(self, test_account_index: int, account: Account) -> None:
        self.write_event({"type": "funding", "address": account.address, "amount": FUNDING_AMOUNT})
        for node in itertools.cycle(self.manifest["nodes"]):
            process = await asyncio.create_subprocess_exec(
                *(self.run.binary, "wallet", "send", f"--rpc-url={node['rpc_url']}"),
                *(f"--test-account={test_account_index}", f"--to={account.address}"),
                *(f"--amount={FUNDING_AMOUNT}", "--nonce=0", "--idempotency-key=funding"),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            if await process.wait() == 0:
                return
            await asyncio.sleep(0.5)

    async def fund_accounts(self) -> None:
        accounts = [*self.senders, *self.double_spenders.values()]
        await asyncio.gather(*itertools.starmap(self.fund_account, enumerate(accounts)))
        while len(self.final_hashes) < len(accounts):
            await asyncio.sleep(0.1)

    def create_transfer(self, sender: Account, role: str) -> Json:
        transfer = sender.sign_transfer(
            self.manifest["chain_id"],
            self.random.choice(self.recipients),
            self.random.randint(1, 100_000),
            self.random.choice(MEMOS),
        )
        transfer |= {"type": "transfer", "role": role, "time": time.time()}
        self.write_event(transfer)
        self.transfers[transfer["transaction_hash"]] = transfer
        self.pending_nonces.add((sender.address, sender.nonce))
        return transfer

    def is_pending(self, transfer: Json) -> bool:
        return (transfer["sender"], transfer["nonce"]) in self.pending_nonces

    async def submit_transfer(self, transfer: Json, clients: list[NodeClient]) -> None:
        """Try `clients` until one acknowledges. An acknowledged transfer is not sent again."""
        while self.is_pending(transfer):
            for client in self.random.sample(clients, len(clients)):
                call = await client.call_method(
                    "pawl_sendTransaction", transaction=transfer["transaction"]
                )
                if "result" in call:
                    self.acknowledged[client.index].append(transfer)
                    return
            await asyncio.sleep(1)

    async def generate_load(self) -> None:
        """Submit open-loop Poisson traffic from Zipf-distributed senders."""
        scenario = self.run.scenario
        weights = [rank**-1.1 for rank in range(1, SENDER_COUNT + 1)]
        offset_s = time.time() - self.run.start_time
        while offset_s < scenario.duration_s:
            await self.run.sleep_until(offset_s)
            [sender] = self.random.choices(self.senders, weights)
            transfer = self.create_transfer(sender, "deposit")
            self.start_task(self.submit_transfer(transfer, self.clients))
            sender.nonce += 1
            offset_s += self.random.expovariate(scenario.deposits_per_s)

    async def resubmit_after_disk_loss(self, fault: Fault, client: NodeClient) -> None:
        """An acknowledgment covers one disk, so only that disk's loss permits a resubmission."""
        await self.run.sleep_until(fault.start_s)
        while (await client.call_method("pawl_getStatus")).get("failure") != REFUSED:
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        for transfer in filter(self.is_pending, self.acknowledged.pop(client.index, [])):
            self.start_task(self.submit_transfer(transfer, self.clients))

    async def send_double_spends(self, fault: Fault, account: Account) -> None:
        """Spend each of five nonces once on each side of the partition."""
        await self.run.sleep_until(fault.start_s + 0.5)
        isolated = [client for client in self.clients if client.index in fault.nodes]
        others = [client for client in self.clients if client not in isolated]
        for _ in range(5):
            self.start_task(self.submit_transfer(self.create_transfer(account, "public"), others))
            private = self.create_transfer(account, "private")
            self.start_task(self.submit_transfer(private, isolated))
            account.nonce += 1
        for _ in range(int(fault.duration_s)):
            await asyncio.sleep(1)
            await isolated[0].call_method(
                "pawl_getTransaction", transaction_hash=private["transaction_hash"]
            )

    async def poll_status(self, client: NodeClient) -> None:
        """Record the status, and the headers of the tip's ancestors that are not recorded yet."""
        while True:
            status = (await client.call_method("pawl_getStatus")).get("result")
            block_hash = status and status["tip_hash"]
            fetched = []
            while block_hash and block_hash not in self.known_blocks:
                call = await client.call_method("pawl_getBlock", block=block_hash, allow_stale=True)
                block = call.get("result")
                fetched.append(block_hash)
                block_hash = block and block["parent_hash"]
            if block_hash:
                self.known_blocks.update(fetched)
            await asyncio.sleep(0.2 if status else 0.05)

    async def read_page(self, client: NodeClient, params: Json) -> list[Json] | None:
        """Read the page at `params["cursor"]` and advance that cursor."""
        page = (await client.call_method("pawl_getDeposits", **params)).get("result")
        if page is None:
            return None
        params["cursor"] = page["next_cursor"]
        deposits: list[Json] = page["deposits"]
        return deposits

    async def follow_node(self, client: NodeClient) -> None:
        params: Json = {"cursor": None, "limit": 1000}
        height = 1
        while True:
            await self.read_page(client, params)
            call = await client.call_method("pawl_getCertificates", height=height)
            height += len(call.get("result", []))
            await asyncio.sleep(0.5)

    async def consume_feed(self, params: Json) -> None:
        """Act as an exchange that takes its cursor to another node for every page."""
        for client in itertools.cycle(self.clients):
            deposits = await self.read_page(client, params) or []
            if deposits and "addresses" not in params:
                self.cursors.append(params["cursor"])
                for deposit in deposits:
                    self.final_hashes.append(deposit["transaction_hash"])
                    if transfer := self.transfers.get(deposit["transaction_hash"]):
                        self.pending_nonces.discard((transfer["sender"], transfer["nonce"]))
            await asyncio.sleep(0.1)

    async def follow_subscription(self, method: str, params: Json) -> None:
        for client in itertools.cycle(self.clients):
            async for result in client.stream_notifications(method, params):
                if "cursor" in params:
                    params["cursor"] = result["next_cursor"]
                else:
                    params["height"] += 1
            await asyncio.sleep(0.1)

    async def probe_node(self, client: NodeClient) -> None:
        """Ask `client` for old and new data that some node has already reported final."""
        while True:
            await asyncio.sleep(0.4)
            if not self.final_hashes:
                continue
            transaction_hash = self.random.choice(
                self.final_hashes[-50:] if self.random.random() < 0.5 else self.final_hashes
            )
            height = self.random.randint(1, self.checkpoint_height)
            probes: list[tuple[str, Json]] = [
                ("pawl_getDepositProof", {"transaction_hash": transaction_hash}),
                ("pawl_getTransaction", {"transaction_hash": transaction_hash}),
                ("pawl_getDeposits", {"cursor": self.random.choice(self.cursors), "limit": 3}),
                ("pawl_getCertificate", {"height": height}),
                ("pawl_getCertificate", {"height": self.checkpoint_height}),
                ("pawl_getBlock", {"block": self.random.choice([height, "finalized"])}),
            ]
            for method, params in self.random.sample(probes, 3):
                await client.call_method(method, **params)

    async def fetch_result(self, clients: list[NodeClient], method: str, **params: object) -> Any:
        for client in itertools.cycle(clients):
            call = await client.call_method(method, 10, **params)
            if "result" in call:
                return call["result"]
            await asyncio.sleep(0.2)

    async def audit_node(self, client: NodeClient, final_height: int) -> None:
        """Read the certificates, the whole feed and the balances of one node again."""
        height = 1
        while height <= final_height:
            height += len(await self.fetch_result([client], "pawl_getCertificates", height=height))
        page: Json = {"next_cursor": None, "deposits": None}
        while page["deposits"] != []:
            page = await self.fetch_result(
                [client], "pawl_getDeposits", cursor=page["next_cursor"], limit=1000
            )
        for address in self.recipients:
            await self.fetch_result([client], "pawl_getAccount", address=address)
        self.write_event({"type": "audit", "node": client.index})

    async def query_pending_transfers(self) -> None:
        """Record every node's view of each sender's first transfer that is not final."""
        pending = filter(self.is_pending, reversed(self.transfers.values()))
        await asyncio.gather(
            *(
                client.call_method("pawl_getTransaction", transaction_hash=item["transaction_hash"])
                for item in {transfer["sender"]: transfer for transfer in pending}.values()
                for client in self.clients
            )
        )

    async def fetch_chain(self) -> None:
        """Read every entry, committee record, stake table and final header."""
        final_height, height, pivot_height = self.checkpoint_height + 1, 1, 0
        while height <= final_height:
            page = await self.fetch_result(
                self.clients, "pawl_getCheckpoints", height=height, include_committee=True
            )
            if not page["checkpoints"]:
                await asyncio.sleep(0.2)
                continue
            term = page["committee"]["term"]
            await self.fetch_result(self.clients, "pawl_getStakeTable", term=term)
            for entry in page["checkpoints"]:
                checkpoint, index = entry["certificate"]["checkpoint"], len(entry["receipts"])
                while index < checkpoint["receipt_count"]:
                    index += len(
                        await self.fetch_result(
                            self.clients, "pawl_getReceipts", height=height, index=index
                        )
                    )
                height, pivot_height = height + 1, checkpoint["pivot_height"]
        height = 1
        while height <= pivot_height:
            height += len(await self.fetch_result(self.clients, "pawl_getHeaders", height=height))

    async def record_run(self) -> None:
        run = self.run
        self.write_event(
            {
                "type": "run",
                "version": FORMAT_VERSION,
                "start_time": run.start_time,
                "is_local": not run.node_hosts,
                "scenario": dataclasses.asdict(run.scenario),
                "nodes": self.manifest["nodes"],
                "committee": run.read_json("committee.json"),
                "parameters": run.read_json("genesis.json")["parameters"],
            }
        )
        await run.sleep_until(0)
        for client in self.clients:
            for observe in (self.poll_status, self.follow_node, self.probe_node):
                self.start_task(observe(client))
        self.start_task(self.commands.restart_service_repeatedly())
        self.start_task(self.consume_feed({"cursor": None, "limit": 1000}))
        self.start_task(self.consume_feed({"cursor": None, "addresses": self.recipients[:2]}))
        self.start_task(self.follow_subscription("pawl_subscribeDeposits", {"cursor": None}))
        self.start_task(self.follow_subscription("pawl_subscribeCertificates", {"height": 1}))
        for index, fault in enumerate(run.scenario.faults):
            for node in fault.nodes if fault.disk != "same" else []:
                self.start_task(self.resubmit_after_disk_loss(fault, self.clients[node]))
            if fault.double_spends:
                self.start_task(self.send_double_spends(fault, self.double_spenders[index]))
        try:
            async with asyncio.timeout(run.scenario.duration_s + DRAIN_TIMEOUT_S):
                await self.fund_accounts()
                withdrawals = [
                    self.commands.pay_withdrawals() for _ in range(CONCURRENT_WITHDRAWAL_COUNT)
                ]
                await asyncio.gather(self.generate_load(), *withdrawals)
                while self.pending_nonces:
                    await asyncio.sleep(0.2)
                # The last withdrawal may be in a checkpoint that no recorded call has shown yet.
                await asyncio.gather(*(item.call_method("pawl_getStatus") for item in self.clients))
        except TimeoutError:
            message = f"{len(self.pending_nonces)} nonces or a withdrawal are still pending"
            self.write_event({"type": "client_error", "message": message})
        for task in self.tasks:
            task.cancel()
        await self.query_pending_transfers()
        final_height = self.checkpoint_height
        audits = [self.audit_node(client, final_height) for client in self.clients]
        audits.append(self.commands.record_credits(final_height))
        for name, steps in (("node audit", audits), ("chain audit", [self.fetch_chain()])):
            try:
                async with asyncio.timeout(AUDIT_TIMEOUT_S * 0.6):
                    await asyncio.gather(*steps)
            except TimeoutError:
                self.write_event({"type": "client_error", "message": f"the {name} timed out"})


def record_clients(run: Run) -> None:
    with gzip.open(run.output_directory / "history.jsonl.gz", "xt", compresslevel=1) as history:
        asyncio.run(Recorder(run, history).record_run())
