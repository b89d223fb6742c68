#!/usr/bin/env python3
"""Usage: measure_registry.py PAWL ADDRESS_COUNT BASE_PORT [POSTGRES_URL]

Times `pawl deposits` with a file of ADDRESS_COUNT random addresses, beside a node with 10
checkpoints a second: the first start, a restart, a second instance, and `register --unused`.
The files go to a temporary directory. POSTGRES_URL must name an empty database.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

PAWL, ADDRESS_COUNT, BASE_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
DATABASE = sys.argv[4] if len(sys.argv) > 4 else "deposits.sqlite"
RPC_URL = f"http://127.0.0.1:{BASE_PORT + 1}"
METRICS_PORT = BASE_PORT + 18
REGISTER_COUNT = 300


def create_addresses(count: int) -> list[str]:
    return [f"0x{os.urandom(32).hex()}" for _ in range(count)]


def run_pawl(arguments: str) -> None:
    subprocess.run([PAWL, *arguments.split()], check=True, capture_output=True)


@contextlib.contextmanager
def start_pawl(arguments: str) -> Iterator[subprocess.Popen[bytes]]:
    with open("pawl.log", "ab") as log_file:
        process = subprocess.Popen([PAWL, *arguments.split()], stdout=log_file, stderr=log_file)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def start_service(index: int) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
    return start_pawl(
        f"deposits --committee net/committee.json --addresses addresses.txt --rpc-url {RPC_URL} "
        f"--database {DATABASE} --metrics-address 127.0.0.1:{METRICS_PORT + index}"
    )


def read_metric(index: int, name: str) -> float:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{METRICS_PORT + index}/metrics") as answer:
            match = re.search(rf"\npawl_deposits_{name} (\S+)", answer.read().decode())
    except OSError:
        return 0
    return float(match[1]) if match else 0


def measure_wait(is_done: Callable[[], object]) -> float:
    start_time = time.monotonic()
    while not is_done():
        time.sleep(0.02)
    return time.monotonic() - start_time


def measure_start(index: int) -> float:
    """Return the time until the instance has stored a checkpoint."""
    return measure_wait(lambda: read_metric(index, "certified_time_seconds"))


def format_memory(process: subprocess.Popen[bytes]) -> str:
    text = Path(f"/proc/{process.pid}/status").read_text()
    peak, resident = (int(it) // 1024 for it in re.findall(r"Vm(?:HWM|RSS):\s+(\d+)", text))
    return f"{resident} MiB resident, {peak} MiB at the peak"


@contextlib.contextmanager
def report_longest_stall(name: str) -> Iterator[None]:
    """Print the longest time for which the first instance's cursor stood still."""
    is_finished, times = threading.Event(), {0.0: time.monotonic()}

    def poll_height() -> None:
        while not is_finished.wait(0.02):
            times.setdefault(read_metric(0, "checkpoint_height"), time.monotonic())

    thread = threading.Thread(target=poll_height, daemon=True)
    thread.start()
    yield
    is_finished.set()
    thread.join()
    values = [*times.values(), time.monotonic()]
    stall_s = max(end - start for start, end in zip(values, values[1:], strict=False))
    print(f"{name}: the cursor stood still for at most {stall_s:.2f} s")


def measure_registration() -> None:
    command = f"deposits register --role deposit --unused --database {DATABASE}"
    for batch_size in (1, 100):
        durations_s = []
        for _ in range(REGISTER_COUNT):
            arguments, start_time = " ".join(create_addresses(batch_size)), time.monotonic()
            run_pawl(f"{command} {arguments}")
            durations_s.append(time.monotonic() - start_time)
        rate = batch_size * REGISTER_COUNT / sum(durations_s)
        print(f"{batch_size} a command: {rate:.0f} a second, slowest {max(durations_s):.2f} s")
    [address] = create_addresses(1)
    run_pawl(f"{command} {address}")
    run_pawl(f"wallet send --rpc-url {RPC_URL} --test-account 0 --to {address} --amount 1")
    measure_wait(lambda: read_metric(0, "credits"))
    assert read_metric(0, "rescan_checkpoints") == 0


def main() -> None:
    with open("addresses.txt", "w") as file:
        for start in range(0, ADDRESS_COUNT, 100_000):
            file.write("\n".join(create_addresses(min(100_000, ADDRESS_COUNT - start))) + "\n")
    run_pawl(
        f"testnet init net --nodes 1 --accounts 1 --confirmation-delay 200ms --block-rate 20 "
        f"--base-port {BASE_PORT}"
    )
    config = Path("net/nodes/node-0/config.toml")
    settings = config.read_text()
    config.write_text(settings.replace("[signer]", "[signer]\ncheckpoint_interval = '100ms'"))
    with start_pawl("testnet up net"):
        with start_service(0) as service:
            print(f"first start: {measure_start(0):.1f} s; {format_memory(service)}")
        for _ in range(3):
            with start_service(0):
                print(f"restart: {measure_start(0):.2f} s")
        with start_service(0) as service:
            measure_wait(lambda: read_metric(0, "ready"))
            with report_longest_stall("alone"):
                time.sleep(10)
            for _ in range(3):
                with report_longest_stall("second instance"), start_service(1):
                    measure_start(1)
                    time.sleep(5)
            with report_longest_stall("register --unused"):
                measure_registration()
            print(f"afterwards: {format_memory(service)}")
    if size := sum(path.stat().st_size for path in Path().glob("deposits.sqlite*")):
        print(f"database: {size / 1e9:.2f} GB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        main()
