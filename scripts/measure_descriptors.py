#!/usr/bin/env python3
"""Usage: measure_descriptors.py PAWL ADDRESS_COUNT BASE_PORT [POSTGRES_URL]

Times `pawl deposits` with a descriptor whose lookahead is raised to ADDRESS_COUNT, beside litecoind
with 10 blocks a second: the registration, a restart, a second instance, the HTTP API and the
webhook. The files go to a temporary directory. POSTGRES_URL must name an empty database.
"""

import base64
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from measure_registry import (
    ADDRESS_COUNT,
    BASE_PORT,
    DATABASE,
    METRICS_PORT,
    RPC_URL,
    create_addresses,
    format_memory,
    measure_start,
    measure_wait,
    read_metric,
    report_longest_stall,
    run_pawl,
    start_pawl,
)

# The account key of the test vectors of BIP 84, on a test network.
KEY = (
    "tpubDC8msFGeGuwnKG9Upg7DM2b4DaRqg3CUZa5g8v2SRQ6K4NSkxUgd7HsL2XVW"
    "bVm39yBA4LAxysQAm397zwQSQoQgewGiYZqrA9DsP4zbQ1M"
)
SECRET = base64.b64encode(os.urandom(32)).decode()
API_PORT, RECEIVER_PORT = BASE_PORT + 20, BASE_PORT + 22
CREDIT_COUNT, PAYMENT_COUNT = 2000, 10
# For each delivery, the time from its first credit's row, whose id is a time in microseconds.
delays_s: list[float] = []
delivered_ids: list[int] = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        credits = json.loads(self.rfile.read(int(self.headers["content-length"])))["credits"]
        delays_s.append(time.time() - credits[0]["id"] / 1e6)
        delivered_ids.extend(credit["id"] for credit in credits)
        self.send_response_only(204)
        self.end_headers()


def send_request(url: str, authorization: str, body: object) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"authorization": authorization})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def call_api(target: str, body: object = None) -> Any:
    return send_request(f"http://127.0.0.1:{API_PORT}/v1/{target}", f"Bearer {SECRET}", body)


def call_node(method: str, *parameters: object) -> Any:
    node = json.loads(Path("net/manifest.json").read_text())["nodes"][0]
    credentials, address = urllib.parse.urlsplit(node["work_chain_rpc_url"]).netloc.split("@")
    authorization = f"Basic {base64.b64encode(credentials.encode()).decode()}"
    body = {"method": method, "params": parameters}
    return send_request(f"http://{address}", authorization, body)["result"]


def start_service(
    index: int, lookahead: int
) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
    return start_pawl(
        f"deposits --committee net/committee.json --rpc-url {RPC_URL} --database {DATABASE} "
        f"--descriptor wpkh({KEY}/<0;1>/*) --lookahead {lookahead} "
        f"--api-address 127.0.0.1:{API_PORT + index} --api-token-file secret.txt "
        f"--webhook-url http://127.0.0.1:{RECEIVER_PORT} --webhook-secret-file secret.txt "
        f"--metrics-address 127.0.0.1:{METRICS_PORT + index}"
    )


def report_durations(name: str, durations_s: list[float]) -> None:
    median_ms, max_ms = 1000 * statistics.median(durations_s), 1000 * max(durations_s)
    print(f"{name}: median {median_ms:.1f} ms, slowest {max_ms:.1f} ms of {len(durations_s)}")


def measure_calls(name: str, count: int, call: Callable[[], object]) -> None:
    report_durations(name, [measure_wait(call) for _ in range(count)])


def register_addresses(count: int) -> object:
    addresses = [{"address": it, "label": "customer"} for it in create_addresses(count)]
    return call_api("addresses", {"role": "deposit", "is_unused": True, "addresses": addresses})


def pay_addresses(addresses: list[str]) -> None:
    expected_count = len(delivered_ids) + len(addresses)
    call_node("sendmany", "", dict.fromkeys(addresses, 0.001))
    measure_wait(lambda: len(delivered_ids) >= expected_count)


def measure_interfaces() -> None:
    descriptors = call_api("descriptors")["descriptors"]
    [descriptor] = (it["descriptor"] for it in descriptors if it["role"] == "deposit")
    addresses = call_node("deriveaddresses", descriptor, [0, CREDIT_COUNT - 1])
    # Each of these payments extends the registry by 100 addresses.
    for address in addresses[99 : 100 * PAYMENT_COUNT : 100]:
        pay_addresses([address])
    report_durations("from a credit's row to its receiver", delays_s)
    pay_addresses(addresses)
    expected_count = 2 * len(delivered_ids)
    call_api("webhook/replay", {"after_id": 0})
    measure_wait(lambda: len(delivered_ids) > expected_count // 2)
    first_count = len(delivered_ids)
    duration_s = measure_wait(lambda: len(delivered_ids) >= expected_count)
    print(f"replay: {(expected_count - first_count) / max(duration_s, 0.02):.0f} credits a second")
    measure_calls("read 1,000 credits", 20, lambda: call_api("credits?limit=1000"))
    measure_calls("register 1 address", 200, lambda: register_addresses(1))
    measure_calls("register 4,000 addresses", 5, lambda: register_addresses(4000))


def main() -> None:
    Path("secret.txt").write_text(SECRET)
    run_pawl(
        "testnet init net --work-chain litecoin --nodes 1 --confirmation-delay 200ms "
        f"--block-rate 10 --base-port {BASE_PORT}"
    )
    config = Path("net/nodes/node-0/config.toml")
    settings = config.read_text()
    config.write_text(settings.replace("[signer]", "[signer]\ncheckpoint_interval = '100ms'"))
    receiver = ThreadingHTTPServer(("127.0.0.1", RECEIVER_PORT), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    with start_pawl("testnet up net"):
        with start_service(0, 10_000):
            measure_start(0)
            with report_longest_stall("alone, with 10,000 addresses"):
                time.sleep(5)
        with start_service(0, ADDRESS_COUNT) as service:
            measure_wait(lambda: read_metric(0, "underived_addresses"))
            with report_longest_stall("registration"):
                duration_s = measure_wait(lambda: not read_metric(0, "underived_addresses"))
            print(f"registration: {duration_s:.0f} s; {format_memory(service)}")
        with start_service(0, ADDRESS_COUNT):
            print(f"restart: {measure_start(0):.2f} s")
            measure_wait(lambda: not read_metric(0, "rescan_checkpoints"))
            for _ in range(3):
                with report_longest_stall("second instance"), start_service(1, ADDRESS_COUNT):
                    measure_start(1)
                    time.sleep(3)
            with report_longest_stall("API and webhook"):
                measure_interfaces()
    if size := sum(path.stat().st_size for path in Path().glob("deposits.sqlite*")):
        print(f"database: {size / 1e9:.2f} GB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        main()
