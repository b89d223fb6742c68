"""Process, network, RPC and database functions for the checks. See README.md for the conventions."""

import contextlib
import functools
import http.client
import http.server
import json
import os
import random
import re
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NoReturn

Json = dict[str, Any]
Process = subprocess.Popen[bytes]

PAWL_BINARY = os.path.abspath(os.environ.get("PAWL_BINARY", "target/release/pawl"))
CHECK_TIMEOUT_S = 53
# These paths are relative to the temporary directory that run_check enters.
NETWORK_DIRECTORY = Path("network")
COMMITTEE_PATH = NETWORK_DIRECTORY / "committee.json"
ADDRESSES_PATH = Path("addresses.txt")

_processes: list[Process] = []
_process_lock = threading.RLock()
_port_locks: list[socket.socket] = []


# Results


class CheckFailure(Exception):
    """The behavior of pawl differs from the expected result."""


class SetupError(Exception):
    """A precondition does not hold, so the check has no verdict."""


def require_setup(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def raise_failures(failures: Sequence[str]) -> None:
    """Raise CheckFailure unless `failures` is empty."""
    if failures:
        raise CheckFailure("; ".join(failures))


def run_check(check: Callable[[], str]) -> NoReturn:
    """Run `check` in a temporary directory, kill its processes, print one result line and exit.

    `check` runs in a second thread, so that a signal never interrupts start_process.
    """
    results: list[tuple[int, str]] = []

    def record_result() -> None:
        try:
            require_setup(os.access(PAWL_BINARY, os.X_OK), f"PAWL_BINARY={PAWL_BINARY} is not executable")
            results.append((0, f"pass: {check()}"))
        except CheckFailure as failure:
            results.append((1, f"fail: {failure}"))
        except SetupError as error:
            results.append((2, f"setup: {error}"))
        except Exception as error:
            traceback.print_exc(file=sys.stdout)
            results.append((2, f"setup: {error!r}"))

    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: results.append((2, f"setup: interrupted by signal {number}")))
    os.environ.update(NO_COLOR="1", NO_PROXY="*", no_proxy="*")
    directory = tempfile.mkdtemp(prefix="pawl-check-")
    os.chdir(directory)
    threading.Thread(target=record_result, daemon=True).start()
    if not wait_until(lambda: results, CHECK_TIMEOUT_S):
        results.append((2, f"setup: no verdict within {CHECK_TIMEOUT_S} s"))
    exit_status, result_line = results[0]

    # From here on, the remaining threads can neither print nor start a process.
    output, sys.stdout = sys.stdout, open(os.devnull, "w")
    sys.stderr = sys.stdout
    _process_lock.acquire()
    for process in _processes:
        process.kill()
    for process in _processes:
        process.wait()
    shutil.rmtree(directory, ignore_errors=True)
    print(" ".join(result_line.split()), file=output, flush=True)
    os._exit(exit_status)


def wait_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `predicate` became true within `timeout_s`. A SQLite error counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(sqlite3.Error):
            if predicate():
                return True
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.1)


# Processes


def start_process(command: Sequence[object], log_name: str, **options: Any) -> Process:
    """Start `command`, which appends its output to `log_name`.log. `options` go to Popen."""
    with _process_lock, open(f"{log_name}.log", "ab") as log_file:
        options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, **options}
        _processes.append(subprocess.Popen([str(argument) for argument in command], **options))
        return _processes[-1]


def stop_process(process: Process, signal_number: int = signal.SIGKILL) -> None:
    process.send_signal(signal_number)
    process.wait(10)


def wait_for_exit(process: Process, timeout_s: float) -> int | None:
    """Return the exit status of `process`, or None if it still runs after `timeout_s`."""
    wait_until(lambda: process.poll() is not None, timeout_s)
    return process.returncode


def run_pawl(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Run pawl to completion. With `check`, a nonzero exit status is a SetupError."""
    process = start_process([PAWL_BINARY, *arguments], "pawl", stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
    stdout, stderr = (output.decode(errors="replace") for output in process.communicate(timeout=30))
    if check and process.returncode:
        raise SetupError(f"pawl {arguments[0]} exited with status {process.returncode}: {stderr}")
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def read_log(log_name: str) -> str:
    return Path(f"{log_name}.log").read_text(errors="replace")


def read_last_line(log_name: str) -> str:
    return read_log(log_name).strip().rpartition("\n")[2]


# Sockets


def allocate_ports(port_count: int = 1) -> int:
    """Return the first of `port_count` consecutive free loopback ports.

    An abstract Unix socket per port reserves it against concurrent checks until this process exits.
    """
    min_port, max_port = map(int, os.environ.get("PAWL_PORT_RANGE", "17000-18999").split("-"))
    for _ in range(1000):
        first_port = random.randint(min_port, max_port - port_count + 1)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            locks = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(port_count)]
            for port, lock in enumerate(locks, first_port):
                lock.bind(f"\0pawl-check-port-{port}")
                socket.create_server(("127.0.0.1", port)).close()
            stack.pop_all()
            _port_locks.extend(locks)
            return first_port
    raise SetupError(f"no {port_count} consecutive free ports in {min_port}-{max_port}")


def send_request(url: str, body: bytes | None = None, timeout_s: float = 5) -> tuple[int | None, bytes]:
    """POST `body`, or GET without one. Return the HTTP status and body, or (None, b"") on a transport error."""
    host, _, path = url.removeprefix("http://").partition("/")
    with contextlib.closing(http.client.HTTPConnection(host, timeout=timeout_s)) as connection:
        try:
            connection.request("GET" if body is None else "POST", f"/{path}", body, {"content-type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return None, b""


def start_http_server(handle_request: Callable[[bytes], tuple[int | None, bytes]]) -> str:
    """Answer each POST with the status (None is 502) and body from `handle_request`. Return the URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self) -> None:
            with contextlib.suppress(ConnectionError):
                super().handle()

        def do_POST(self) -> None:
            status, body = handle_request(self.rfile.read(int(self.headers["content-length"])))
            self.send_response_only(status or 502)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_ports()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


# Nodes


@dataclass(eq=False)
class Node:
    """One entry of manifest.json. `process` is set by start_node."""

    name: str
    config_path: Path
    data_directory: Path
    public_key: str
    peer_address: str
    rpc_url: str
    process: Process = field(init=False, repr=False)

    def call_rpc(self, method: str, timeout_s: float = 5, **parameters: object) -> Json:
        """Return the JSON-RPC response, or {} on a transport or HTTP error."""
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        status, body = send_request(self.rpc_url, json.dumps(request).encode(), timeout_s)
        return dict(json.loads(body)) if status == 200 else {}

    def get_result(self, method: str, **parameters: object) -> Any:
        """Return the result of `method`. Any other response is a SetupError."""
        response = self.call_rpc(method, 10, **parameters)
        require_setup("result" in response, f"{method} on {self.name} returned {response or 'no response'}")
        return response["result"]

    def get_status(self) -> Json:
        """Return the result of pawl_getStatus, or {} if there is none."""
        return dict(self.call_rpc("pawl_getStatus").get("result", {}))

    def get_signer_status(self) -> Json:
        return self.get_status().get("signer") or {}

    def get_height(self) -> int:
        """Return checkpoint_height, or 0 if the node does not respond."""
        return int(self.get_status().get("checkpoint_height", 0))

    def is_ready(self) -> bool:
        return send_request(f"{self.rpc_url}/ready")[0] == 200

    def is_transaction_final(self, transaction_hash: str) -> bool:
        response = self.call_rpc("pawl_getTransaction", transaction_hash=transaction_hash)
        return bool(response.get("result", {}).get("status") == "final")

    def edit_config(self, pattern: str, replacement: str) -> None:
        config, match_count = re.subn(pattern, replacement, self.config_path.read_text())
        require_setup(match_count, f"{self.config_path} has no match for {pattern!r}")
        self.config_path.write_text(config)

    def remove_config_section(self, section: str) -> None:
        self.edit_config(rf"\[{section}\]\n(?:\w.*\n)*", "")

    def set_bootstrap_addresses(self, *addresses: str) -> None:
        self.edit_config(r"bootstrap_addresses = .*", f"bootstrap_addresses = {json.dumps(addresses)}")

    def set_peer_address(self, address: str) -> None:
        self.edit_config(re.escape(f'"{self.peer_address}"'), f'"{address}"')
        self.peer_address = address


def create_network(
    node_count: int,
    *options: object,
    delay: str = "1s",
    block_rate: int = 8,
    account_count: int = 10,
    directory: Path = NETWORK_DIRECTORY,
) -> list[Node]:
    """Run `pawl testnet init` with the additional `options`, and return its nodes without starting them."""
    run_pawl(
        *("testnet", "init", directory, "--nodes", node_count, "--base-port", allocate_ports(2 * node_count)),
        *("--confirmation-delay", delay, "--block-rate", block_rate, "--accounts", account_count, *options),
    )
    return [
        Node(
            name=f"{directory.name}-{entry['name']}",
            config_path=directory / entry["config_path"],
            data_directory=directory / entry["data_directory"],
            public_key=entry["public_key"] or "",
            peer_address=entry["peer_address"],
            rpc_url=entry["rpc_url"],
        )
        for entry in json.loads((directory / "manifest.json").read_text())["nodes"]
    ]


def start_node(node: Node, command_prefix: Sequence[object] = (), **options: Any) -> None:
    command = [*command_prefix, PAWL_BINARY, "node", "--config", node.config_path.absolute()]
    node.process = start_process(command, node.name, **options)


def wait_for_height(nodes: Sequence[Node], height: int, timeout_s: float = 20) -> None:
    """Raise SetupError unless each of `nodes` reaches checkpoint `height` within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    for node in nodes:
        if not wait_until(lambda: node.get_height() >= height, deadline - time.monotonic()):
            raise SetupError(f"{node.name} is below checkpoint {height} after {timeout_s} s: {read_last_line(node.name)}")


def start_network(node_count: int, *options: object, **keywords: Any) -> list[Node]:
    """Create a network as create_network does, start it, and wait for checkpoint 1 on every node."""
    nodes = create_network(node_count, *options, **keywords)
    for node in nodes:
        start_node(node)
    wait_for_height(nodes, 1)
    return nodes


def copy_signer_key(source: Node, target: Node) -> None:
    """Give `target` the keystore, password and [signer] section of `source`, but not its guard."""
    for file_name in ("keystore.json", "password.txt"):
        shutil.copy(source.config_path.with_name(file_name), target.config_path.parent)
    (section,) = re.findall(r"\[signer\]\n(?:\w.*\n)*", source.config_path.read_text())
    target.config_path.write_text(f"{target.config_path.read_text()}\n{section}")


# Transfers


def get_test_address(account_index: int) -> str:
    return run_pawl("wallet", "address", "--test-account", account_index).stdout.strip()


def create_account(account_file: str) -> str:
    """Write `account_file` and return its address, whose balance is 0."""
    return run_pawl("wallet", "new", "--account-file", account_file).stdout.strip()


@functools.cache
def has_wait_levels(binary: str) -> bool:
    """Return whether `--wait` of that binary takes a level, as INTERFACES.md specifies."""
    return "--wait[=" in subprocess.run([binary, "wallet", "send", "--help"], capture_output=True, text=True).stdout


def send_transfer(node: Node, recipient: str, amount: int, *options: object, sender_index: int = 0) -> Json:
    """Send `amount` from test account `sender_index`, and return the output of `pawl wallet send --json`.

    It returns once the transfer is final with "--wait", accepted with "--nonce" alone, and otherwise mined.
    """
    arguments = ("--rpc-url", node.rpc_url, "--test-account", sender_index, "--to", recipient, "--amount", amount)
    if "--wait" not in options and has_wait_levels(PAWL_BINARY):
        options += ("--wait=accepted" if "--nonce" in options else "--wait=mined",)
    return dict(json.loads(run_pawl("wallet", "send", "--json", *arguments, *options).stdout))


def sign_transfer(node: Node, *options: object) -> str:
    """Return the encoded transaction of `pawl wallet send` with `options`, without submitting it to `node`."""
    transactions: list[str] = []

    def intercept_transaction(body: bytes) -> tuple[int | None, bytes]:
        if b'"pawl_sendTransaction"' not in body:
            return send_request(node.rpc_url, body)
        transactions.append(json.loads(body)["params"]["transaction"])
        return 503, b""

    proxy_url = start_http_server(intercept_transaction)
    wallet = start_process([PAWL_BINARY, "wallet", "send", "--rpc-url", proxy_url, *options], "wallet")
    wait_until(lambda: transactions, 10)
    stop_process(wallet)
    require_setup(transactions, f"pawl wallet send did not call pawl_sendTransaction: {read_last_line('wallet')}")
    return transactions[0]


# Deposits


def write_addresses(*addresses: str) -> None:
    ADDRESSES_PATH.write_text("".join(f"{address}\n" for address in addresses))


def start_deposits(rpc_url: str, *arguments: object, name: str = "deposits", **options: Any) -> Process:
    """Start `pawl deposits` on ADDRESSES_PATH, with the database `name`.sqlite and the log `name`.log."""
    files = ("--committee", COMMITTEE_PATH, "--addresses", ADDRESSES_PATH, "--database", f"{name}.sqlite")
    command = [PAWL_BINARY, "deposits", "--rpc-url", rpc_url, *files, *arguments]
    return start_process(command, name, stdout=subprocess.DEVNULL, **options)


def query_integers(statement: str, name: str) -> list[int]:
    """Return the first column of `statement`. The connection is read-only, so it never checkpoints the WAL."""
    with contextlib.closing(sqlite3.connect(f"file:{name}.sqlite?mode=ro", uri=True)) as connection:
        return [int(row[0]) for row in connection.execute(statement)]


def read_credited_amounts(name: str = "deposits") -> list[int]:
    """Return the amounts in pawl_credits, in ascending order."""
    return sorted(query_integers("SELECT amount FROM pawl_credits", name))


def read_cursor_height(name: str = "deposits") -> int:
    return max(query_integers("SELECT checkpoint_height FROM pawl_cursor", name), default=0)


def wait_for_credits(amounts: list[int], name: str = "deposits") -> None:
    """Raise SetupError unless pawl_credits holds exactly `amounts` within 10 s."""
    if not wait_until(lambda: read_credited_amounts(name) == amounts, 10):
        raise SetupError(f"{name}.sqlite does not hold the credits {amounts} after 10 s: {read_last_line(name)}")


# Corruption


def encode_integer(value: int) -> list[bytes]:
    """Return `value` in little-endian, big-endian, LEB128 and decimal encoding, without padding."""
    little_endian = value.to_bytes(8, "little").rstrip(b"\0")
    groups = [value >> shift & 0x7F for shift in range(0, value.bit_length(), 7)]
    leb128 = bytes([group | 0x80 for group in groups[:-1]] + groups[-1:])
    return [little_endian, little_endian[::-1], leb128, str(value).encode()]


def flip_stored_bit(node: Node, value: int) -> None:
    """Stop `node`, and flip bit 0 of each copy of `value` in every file of its data_directory.

    A control restart comes first, so that an exit at the next start is a result of the corruption.
    `value` must exceed 2^32, so that unrelated bytes do not match.
    """
    height = node.get_height()
    stop_process(node.process, signal.SIGTERM)
    start_node(node)
    wait_for_height([node], height + 2)
    stop_process(node.process, signal.SIGTERM)
    copy_count = 0
    for path in filter(Path.is_file, node.data_directory.rglob("*")):
        for original, corrupted in zip(encode_integer(value), encode_integer(value ^ 1)):
            if original in (content := path.read_bytes()):
                copy_count += content.count(original)
                path.write_bytes(content.replace(original, corrupted))
    require_setup(copy_count, f"no file in {node.data_directory} contains {value} in an encoding of encode_integer")
    print(f"{node.name}: changed {value} to {value ^ 1}, copy_count={copy_count}")


def query_corrupted_node(node: Node, list_wrong_answers: Callable[[], list[str]]) -> list[str]:
    """Start `node`, and poll `list_wrong_answers` for 8 s. Return its first non-empty result, or []."""
    start_node(node)
    has_started = wait_until(lambda: node.process.poll() is not None or node.call_rpc("pawl_getStatus"), 10)
    require_setup(has_started, f"{node.name} neither responds nor exits within 10 s")
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline and node.process.poll() is None:
        if wrong_answers := list_wrong_answers():
            return wrong_answers
        time.sleep(0.1)
    print(f"{node.name}: exit_status={node.process.poll()}, last log line: {read_last_line(node.name)}")
    return []
