#!/usr/bin/env python3
"""Times proofs and pages of random final deposits, open-loop, in milliseconds.

Usage: sample_reads.py RPC_URL DURATION_S. A failed or wrong response has an infinite latency.
"""

import json
import math
import random
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

Json = dict[str, Any]

CALLS_PER_SECOND = 30
SAMPLES_PER_CHECKPOINT = 3
CHECKPOINT_COUNT = 1000


def post_request(url: str, method: str, parameters: Json) -> bytes:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
    request = urllib.request.Request(url, body.encode(), {"content-type": "application/json"})
    with urllib.request.urlopen(request, timeout=20) as response:
        return bytes(response.read())


def call_method(url: str, method: str, **parameters: Any) -> Any:
    return json.loads(post_request(url, method, parameters))["result"]


def create_cursor(certificate: Json, index: int) -> str:
    """Encodes the cursor before the receipt at `index`, which no method returns."""
    checkpoint = certificate["checkpoint"]
    height, count = (
        checkpoint["height"].to_bytes(8, "little").hex(),
        index.to_bytes(4, "little").hex(),
    )
    return (
        f"0x01{checkpoint['chain_id'][2:18]}{height}{certificate['checkpoint_hash'][2:18]}{count}"
    )


def list_calls(url: str) -> Iterator[tuple[str, Json, str]]:
    """Yields the method, the parameters and a transaction hash that the result must contain."""
    first_height = max(
        1, call_method(url, "pawl_getStatus")["checkpoint_height"] - CHECKPOINT_COUNT + 1
    )
    for certificate in call_method(url, "pawl_getCertificates", height=first_height):
        indexes = range(certificate["checkpoint"]["receipt_count"])
        for index in random.sample(indexes, min(len(indexes), SAMPLES_PER_CHECKPOINT)):
            cursor = create_cursor(certificate, index)
            [deposit] = call_method(url, "pawl_getDeposits", cursor=cursor, limit=1)["deposits"]
            transaction_hash = deposit["transaction_hash"]
            yield "pawl_getDeposits", {"cursor": cursor}, transaction_hash
            yield "pawl_getDepositProof", {"transaction_hash": transaction_hash}, transaction_hash


def measure_call(url: str, method: str, parameters: Json, transaction_hash: str) -> float:
    start_time = time.perf_counter()
    try:
        response = post_request(url, method, parameters)
    except OSError:
        return math.inf
    latency_ms = (time.perf_counter() - start_time) * 1000
    return (
        latency_ms
        if b'"result"' in response[:40] and transaction_hash.encode() in response
        else math.inf
    )


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    url = sys.argv[1]
    futures: dict[str, list[Future[float]]] = {}
    calls = list(list_calls(url)) or sys.exit("the node has no recent final deposit")
    end_time = time.monotonic() + float(sys.argv[2])
    with ThreadPoolExecutor(max_workers=1000) as executor:
        while time.monotonic() < end_time:
            call = random.choice(calls)
            futures.setdefault(call[0], []).append(executor.submit(measure_call, url, *call))
            time.sleep(random.expovariate(CALLS_PER_SECOND))
    for method, method_futures in sorted(futures.items()):
        latencies = sorted(future.result() for future in method_futures)
        p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
        print(f"{method}: {len(latencies)} calls, p50 {p50:.1f}, p99 {p99:.1f}")


if __name__ == "__main__":
    main()
