#!/usr/bin/env python3
"""Usage: measure_audit.py PAWL ADDRESS_COUNT BASE_PORT [POSTGRES_URL]

Times pending deposits, `reconcile`, `export` and `verify` beside litecoind, with ADDRESS_COUNT
registered addresses, of which a wallet has 2,000 with 60 deposits each. The files go to a
temporary directory. POSTGRES_URL must name an empty database.
"""

import base64
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

PAWL, ADDRESS_COUNT, BASE_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
DATABASE = sys.argv[4] if len(sys.argv) > 4 else "deposits.sqlite"
NODE_URL = f"http://user:password@127.0.0.1:{BASE_PORT}"
RPC_URL = f"http://127.0.0.1:{BASE_PORT + 4}"
WALLET_ADDRESS_COUNT, BATCH_COUNT, BURST_BATCH_COUNT = 2000, 60, 20
NODE_OPTIONS = (
    "-regtest -datadir=. -rpcuser=user -rpcpassword=password -rpcbind=127.0.0.1 -connect=0 "
    f"-rpcallowip=127.0.0.1 -rpcport={BASE_PORT} -listen=1 -bind=127.0.0.1:{BASE_PORT + 1} "
    f"-bind=127.0.0.1:{BASE_PORT + 2}=onion -listenonion=0 -whitelist=noban@127.0.0.1 -dnsseed=0 "
    "-maxtipage=1000000000 -minimumchainwork=0 -rpcthreads=16 -fallbackfee=0.0001 -checkmempool=0 "
    "-vbparams=mweb:0:0 -spendzeroconfchange=0 -printtoconsole=0 -nodebuglogfile"
)
CONFIG = f"""version = 1
genesis_file = "genesis.json"
data_directory = "data"
network.listen_address = "127.0.0.1:{BASE_PORT + 3}"
rpc.listen_address = "127.0.0.1:{BASE_PORT + 4}"
work_chain.enforcing_node = {{ rpc_url = "{NODE_URL}", peer_address = "127.0.0.1:{BASE_PORT + 1}" }}
[signer]
keystore_file = "keystore.json"
password_file = "password.txt"
guard_directory = "guard"
"""


def post_call(url: str, method: str, parameters: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
    credentials = base64.b64encode(b"user:password").decode()
    headers = {"content-type": "application/json", "authorization": f"Basic {credentials}"}
    with urllib.request.urlopen(urllib.request.Request(url, body.encode(), headers)) as response:
        return json.load(response)["result"]


def call_wallet(wallet: str, method: str, *parameters: object) -> Any:
    return post_call(f"http://127.0.0.1:{BASE_PORT}/wallet/{wallet}", method, parameters)


def mine_blocks(count: int) -> None:
    call_wallet("customer", "generatetodescriptor", count, "raw(51)")


def run_command(*arguments: str) -> str:
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout.strip()


def run_pawl(arguments: str) -> str:
    return run_command(PAWL, *arguments.split())


def query_number(query: str) -> int:
    if DATABASE.startswith("postgres"):
        return int(run_command("psql", "-Atc", query, DATABASE))
    return int(run_command("sqlite3", DATABASE, query))


@contextlib.contextmanager
def start_process(command: str) -> Iterator[subprocess.Popen[bytes]]:
    with open("processes.log", "ab") as log_file:
        process = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, stderr=log_file)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def measure_wait(is_done: Callable[[], object]) -> float:
    start_time = time.monotonic()
    while time.monotonic() < start_time + 600:
        with contextlib.suppress(OSError, KeyError, subprocess.CalledProcessError):
            if is_done():
                return time.monotonic() - start_time
        time.sleep(0.02)
    raise TimeoutError(Path("processes.log").read_text()[-2000:])


def measure_pending_load(service: subprocess.Popen[bytes]) -> str:
    """Return the CPU time per second of the thread that tracks pending deposits."""
    tasks = Path(f"/proc/{service.pid}/task").iterdir()
    task = next(it for it in tasks if (it / "comm").read_text() == "pending\n")
    start_ns = int((task / "schedstat").read_text().split()[0])
    time.sleep(10)
    return f"{(int((task / 'schedstat').read_text().split()[0]) - start_ns) / 1e7:.1f} ms/s"


def measure_deposits(name: str, address: str) -> None:
    def measure_deposit() -> float:
        transaction_hash = call_wallet("customer", "sendtoaddress", address, 0.001)
        condition = f"transaction_hash = '0x{transaction_hash}'"
        query = f"SELECT count(*) FROM pawl_pending_deposits WHERE {condition}"
        return measure_wait(lambda: query_number(query))

    durations_s = [measure_deposit() for _ in range(10)]
    median_s, max_s = statistics.median(durations_s), max(durations_s)
    print(f"{name}: a deposit is seen after {median_s:.2f} s, at most {max_s:.2f} s")


def measure_command(arguments: str, output_path: str) -> None:
    for _ in range(3):
        start_time = time.monotonic()
        with open(output_path, "wb") as output:
            process = subprocess.Popen([PAWL, *arguments.split()], stdout=output)
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0, Path(output_path).read_text()[:2000]
        print(
            f"{arguments[:18]}: {time.monotonic() - start_time:.1f} s, "
            f"{usage.ru_utime + usage.ru_stime:.1f} s of CPU, {usage.ru_maxrss >> 10} MiB, "
            f"{os.path.getsize(output_path) / 1e6:.1f} MB of output"
        )


def send_batches(addresses: list[str], count: int) -> None:
    for _ in range(count):
        call_wallet("customer", "sendmany", "", dict.fromkeys(addresses, 0.0001))


def credit_mempool(credit_count: int) -> None:
    while call_wallet("customer", "getmempoolinfo")["size"]:
        mine_blocks(1)
    measure_wait(lambda: query_number("SELECT count(*) FROM pawl_credits") == credit_count)


def create_genesis() -> None:
    for name in ("customer", "exchange"):
        call_wallet(name, "createwallet", name)
    call_wallet("customer", "generatetoaddress", 150, call_wallet("customer", "getnewaddress"))
    mine_blocks(100)
    Path("password.txt").write_text("password\n")
    Path("node.toml").write_text(CONFIG)
    node = f"--work-chain-url {NODE_URL}/wallet/customer"
    run_pawl("key new --password-file password.txt")
    run_pawl(f"key register --owner {run_pawl(f'stake owner {node}')} --password-file password.txt")
    run_pawl(f"stake lock --before-genesis --amount 1000000000 --duration 180days {node}")
    mine_blocks(1)
    run_pawl(
        f"genesis new --name example --anchor-height 251 --stake-file stake.json {node} "
        f"--time {time.strftime('%FT%TZ', time.gmtime(time.time() - 60))} "
        "--confirmation-delay 1s --set is_test_network=true"
    )


def measure_service(service: subprocess.Popen[bytes], addresses: list[str]) -> None:
    measure_wait(lambda: query_number("SELECT checkpoint_height FROM pawl_cursor"))
    measure_deposits("few addresses", addresses[0])
    print(f"few addresses: {measure_pending_load(service)}")
    for start in range(WALLET_ADDRESS_COUNT, ADDRESS_COUNT, 2_500_000):
        with open("more.txt", "w") as file:
            count = min(2_500_000, ADDRESS_COUNT - start)
            file.writelines(f"0x{os.urandom(32).hex()}\n" for _ in range(count))
        run_pawl(f"deposits register --role deposit --unused --file more.txt --database {DATABASE}")
    measure_deposits("all addresses", addresses[0])
    print(f"all addresses: {measure_pending_load(service)}")
    credit_mempool(20)

    send_batches(addresses, BURST_BATCH_COUNT)
    count = BURST_BATCH_COUNT * WALLET_ADDRESS_COUNT
    query = "SELECT count(*) FROM pawl_pending_deposits"
    wait_s = measure_wait(lambda: query_number(query) == count)
    print(f"{count} pending: listed {wait_s:.1f} s after the last one")
    measure_deposits(f"{count} pending", addresses[0])
    print(f"{count} pending: {measure_pending_load(service)}")
    for batch_count in range(BURST_BATCH_COUNT, BATCH_COUNT + 1, BURST_BATCH_COUNT):
        credit_mempool(30 + batch_count * WALLET_ADDRESS_COUNT)
        send_batches(addresses, min(BURST_BATCH_COUNT, BATCH_COUNT - batch_count))
    assert query_number(query) == 0

    database = f"--database {DATABASE}"
    measure_command(
        f"deposits reconcile --work-chain-url {NODE_URL} --wallet exchange {database}", "statement"
    )
    measure_command(
        f"deposits export --committee committee.json --rpc-url {RPC_URL} {database}", "bundle"
    )
    measure_command("verify --committee committee.json bundle", "totals")
    print(Path("statement").read_text(), Path("totals").read_text().splitlines()[-2])


def main() -> None:
    with contextlib.ExitStack() as processes:
        processes.enter_context(start_process(f"litecoind {NODE_OPTIONS}"))
        measure_wait(lambda: call_wallet("customer", "getblockchaininfo"))
        create_genesis()
        processes.enter_context(start_process(f"{PAWL} node --config node.toml"))
        mine_blocks(1)
        measure_wait(lambda: post_call(RPC_URL, "pawl_getStatus", {})["checkpoint_height"])
        record = post_call(RPC_URL, "pawl_getCommittee", {"height": 1})
        Path("committee.json").write_text(json.dumps(record))
        addresses = [call_wallet("exchange", "getnewaddress") for _ in range(WALLET_ADDRESS_COUNT)]
        Path("addresses.txt").write_text("\n".join(addresses) + "\n")
        command = (
            f"{PAWL} deposits --committee committee.json --addresses addresses.txt "
            f"--own-addresses /dev/null --rpc-url {RPC_URL} --database {DATABASE} "
            "--pending-deposits"
        )
        measure_service(processes.enter_context(start_process(command)), addresses)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        main()
