"""Starts, calls and measures litecoind and pawl processes in the working directory, on loopback."""

import base64
import contextlib
import hmac
import http.client
import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from .transactions import OWN_SCRIPT, Coin, Transaction, sign_transaction

TEMPLATE_REQUEST = {"rules": ["segwit", "mweb"]}
NODE_ARGUMENTS = (
    "-regtest -listen=1 -dnsseed=0 -dns=0 -discover=0 -listenonion=0 -onion=0 -rpcbind=127.0.0.1 "
    "-rpcallowip=127.0.0.1 -maxtipage=1000000000 -minimumchainwork=0 -whitelist=noban@127.0.0.1 "
    "-rpcthreads=16 -checkblockindex=0 -checkmempool=0 -nosettings -disablewallet "
    "-printtoconsole=0 -dustrelayfee=0.00000001 -persistmempool=0"
).split()
BATCH_SIZE = 250
COINS_PER_FUNDING = 2000
CALL_ERRORS = (OSError, RuntimeError, ValueError, http.client.HTTPException)


def wait_until(description: str, predicate: Callable[[], object], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(*CALL_ERRORS):
            if predicate():
                return
        time.sleep(0.1)
    raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")


class RpcClient:
    def __init__(self, url: str) -> None:
        self.url = urlsplit(url)

    def post_json(self, request: object) -> Any:
        credentials = base64.b64encode(f"{self.url.username}:{self.url.password}".encode())
        headers = {"content-type": "application/json"}
        if self.url.password:
            headers["authorization"] = f"Basic {credentials.decode()}"
        connection = http.client.HTTPConnection(str(self.url.hostname), self.url.port, timeout=300)
        with contextlib.closing(connection):
            connection.request("POST", "/", json.dumps(request), headers)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            return json.loads(connection.getresponse().read())

    def call(self, method: str, *parameters: object, **named: object) -> Any:
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters or named}
        reply = self.post_json(request)
        if reply.get("error"):
            raise RuntimeError(f"{method} on port {self.url.port}: {reply['error']}")
        return reply["result"]


class Usage(NamedTuple):
    cpu_s: float
    written_bytes: int
    peak_mib: float


class Server(RpcClient):
    """A child process with a JSON-RPC port."""

    def __init__(self, name: str, url: str, directory: str) -> None:
        super().__init__(url)
        self.name, self.directory = name, Path("network", directory).absolute()
        self.process: subprocess.Popen[bytes] | None = None

    def start_process(self, command: list[str]) -> None:
        with open(f"{self.name}.log", "ab") as log_file:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def stop_process(self, is_forced: bool) -> None:
        if self.process:
            self.process.kill() if is_forced else self.process.terminate()
            self.process.wait()
            self.process = None

    def read_usage(self) -> Usage:
        assert self.process, f"{self.name} is not running"
        directory = Path(f"/proc/{self.process.pid}")
        ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
        [written] = re.findall(r"\nwrite_bytes: (\d+)", (directory / "io").read_text())
        [peak] = re.findall(r"VmHWM:\s+(\d+)", (directory / "status").read_text())
        return Usage(
            sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(written), int(peak) / 1024
        )


class Litecoind(Server):
    def __init__(self, name: str, entry: dict[str, Any]) -> None:
        self.peer_port = entry["first_port"]
        url = f"http://pawl:{entry['rpc_password']}@127.0.0.1:{self.peer_port + 1}"
        super().__init__(name, url, entry["directory"])

    def start_node(self, history_directory: Path, arguments: Sequence[str]) -> None:
        """Start on a copy of `history_directory`. Without `-connect` the node dials no peer."""
        shutil.copytree(history_directory / "regtest", self.directory / "regtest")
        has_peer = any(it.startswith("-connect=") for it in arguments)
        port = self.peer_port
        self.start_process(
            ["litecoind", f"-datadir={self.directory}", f"-port={port}", f"-rpcport={port + 1}"]
            + [f"-bind=127.0.0.1:{port}", f"-bind=127.0.0.1:{port + 2}=onion"]
            + [f"-rpcauth={create_rpc_auth(str(self.url.password))}"]
            + [*NODE_ARGUMENTS, *arguments, *([] if has_peer else ["-connect=0"])]
        )
        wait_until(f"{self.name} answers", lambda: self.call("getblockcount"), 60)

    def send_transactions(self, transactions: Sequence[Transaction]) -> list[Transaction]:
        """Return those that the node has accepted."""
        accepted = []
        for index in range(0, len(transactions), BATCH_SIZE):
            batch = transactions[index : index + BATCH_SIZE]
            calls = [
                {"id": 1, "method": "sendrawtransaction", "params": [it.hex, 0]} for it in batch
            ]
            replies = zip(batch, self.post_json(calls), strict=True)
            accepted += [transaction for transaction, reply in replies if not reply["error"]]
        return accepted

    def mine_blocks(self, block_count: int = 1) -> list[str]:
        return list(self.call("generatetodescriptor", block_count, f"raw({OWN_SCRIPT.hex()})"))

    def count_mempool(self) -> int:
        return int(self.call("getmempoolinfo")["size"])

    def count_mined(self) -> int:
        """Count the chain's transactions, less a coinbase and an MWEB integration per block."""
        statistics = self.call("getchaintxstats", 1)
        return int(statistics["txcount"] - 2 * statistics["window_final_block_height"])


def create_rpc_auth(password: str) -> str:
    """Unlike `-rpcpassword`, `-rpcauth` keeps the cookie file that pawl reads."""
    return f"pawl:salt${hmac.new(b'salt', password.encode(), 'sha256').hexdigest()}"


class Pawl(Server):
    def __init__(self, entry: dict[str, Any]) -> None:
        super().__init__(f"pawl-{entry['name']}", entry["rpc_url"], entry["data_directory"])
        self.config_path = Path("network", entry["config_path"]).absolute()
        self.gateway = RpcClient(entry["mining_rpc_url"])

    def get_finalized_height(self) -> int:
        return int(self.call("pawl_getStatus")["finalized_height"])

    def count_stored_bytes(self) -> int:
        byte_count = 0
        for path in self.directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
        return byte_count


class Network(contextlib.AbstractContextManager["Network"]):
    """The files of `site_count` signers. The exit kills every process."""

    def __init__(self, binary: Path, base_port: int, site_count: int, options: str) -> None:
        options += f" --work-chain litecoin --nodes {site_count} --base-port {base_port}"
        command = [str(binary), "testnet", "init", "network", *options.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        manifest = json.loads(Path("network/manifest.json").read_text())
        self.binary = binary
        self.enforcing_nodes = [
            Litecoind(f"litecoind-{index}", entry[0])
            for index, entry in enumerate(manifest["enforcing_nodes"])
        ]
        self.border_node = Litecoind("border", manifest["border_node"])
        self.funding_node = Litecoind("funding", manifest["stock_pool_node"])
        self.pawls = [Pawl(entry) for entry in manifest["nodes"]]
        self.servers = [*self.pawls, *self.enforcing_nodes, self.border_node, self.funding_node]

    def __exit__(self, *_: object) -> None:
        for server in self.servers:
            server.stop_process(is_forced=True)

    def create_coins(self, coin_count: int) -> deque[Coin]:
        """Extend the history that `start_nodes` copies by at least `coin_count` coins."""
        node = self.funding_node
        node.start_node(Path("network/history"), [])
        block_hashes = node.mine_blocks(-(-coin_count // COINS_PER_FUNDING))
        node.mine_blocks(100)
        fundings = []
        for block_hash in block_hashes:
            coinbase = node.call("getblock", block_hash, 2)["tx"][0]
            amount = round(coinbase["vout"][0]["value"] * 1e8)
            coin = Coin(bytes.fromhex(coinbase["txid"])[::-1], 0, amount)
            fundings.append(sign_transaction(coin, COINS_PER_FUNDING, 0, 1))
        if node.send_transactions(fundings) != fundings:
            raise RuntimeError("the node has refused a funding transaction")
        node.mine_blocks(len(fundings) // 15 + 1)
        node.stop_process(is_forced=False)
        return deque(coin for funding in fundings for coin in funding.coins)

    def start_nodes(self, nodes: Sequence[Litecoind], arguments: Sequence[str] = ()) -> None:
        for node in nodes:
            node.start_node(self.funding_node.directory, arguments)

    def start_pawls(self) -> None:
        """Return once the funding is final, and each gateway gives templates."""
        sections = "final_only_node" + ("" if self.border_node.process else "|border_node")
        for pawl in self.pawls:
            pattern = rf"\[work_chain\.({sections})\]\n(?:\w.*\n)*"
            pawl.config_path.write_text(re.sub(pattern, "", pawl.config_path.read_text()))
            pawl.start_process([str(self.binary), "node", "--config", str(pawl.config_path)])
        height = self.enforcing_nodes[0].call("getblockcount") - 1
        wait_until(
            f"block {height} is final",
            lambda: all(it.get_finalized_height() >= height for it in self.pawls),
            600,
        )
        wait_until(
            "each gateway gives a template",
            lambda: all(it.gateway.call("getblocktemplate", TEMPLATE_REQUEST) for it in self.pawls),
            60,
        )


class UsageMeter:
    """Measures the running processes of a network from its creation."""

    def __init__(self, network: Network) -> None:
        self.start_time = time.monotonic()
        self.start_usages = {it: it.read_usage() for it in network.servers if it.process}
        self.start_sizes = {it: it.count_stored_bytes() for it in network.pawls if it.process}

    def print_usage(self, transaction_count: int) -> None:
        duration_s, count = time.monotonic() - self.start_time, max(transaction_count, 1)
        for server, start in self.start_usages.items():
            usage = server.read_usage()
            cpu_s = usage.cpu_s - start.cpu_s
            line = f"{server.name}: {cpu_s / duration_s * 1e3:.0f} ms/s, "
            line += f"{cpu_s / count * 1e6:.0f} us/tx, peak {usage.peak_mib:.0f} MiB"
            if isinstance(server, Pawl):
                growth = server.count_stored_bytes() - self.start_sizes[server]
                line += f", written {(usage.written_bytes - start.written_bytes) / count:.0f} B/tx"
                line += f", stored {growth / count:.0f} B/tx"
            print(line, flush=True)
