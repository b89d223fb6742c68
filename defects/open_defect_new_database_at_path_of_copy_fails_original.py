#!/usr/bin/env python3
"""A new database at the path of a deleted copy makes /ready of the original fail at its next restart.

Steps:
1. Register address 0. Start a copy of the database in the same directory, give it no command, and delete it.
2. Start a new, empty database at the copy's path, and register address 1 there.
3. Restart the original, which was never restored or moved.

Promise: docs/exchange.md, Restoring (/ready fails for commands that the database may have lost).
Expected: /ready is 200. With --control, the new database has another path in the same directory.
"""

import signal
import time
from dataclasses import dataclass
from pathlib import Path

import clients_support as clients
import credits_support as credits
import support


@dataclass
class Instance:
    process: support.Process
    api_port: int
    metrics_port: int

    def register_address(self, address: str) -> None:
        body = {"role": "deposit", "addresses": [{"address": address, "label": address[:10]}]}
        support.require_setup(credits.call_api(self.api_port, "addresses", body, 30)[0] == 200, f"cannot register {address}")

    def read_amounts(self) -> list[int]:
        return sorted(int(it["amount"]) for it in (credits.call_api(self.api_port, "credits")[1] or {}).get("credits", []))

    def read_readiness(self) -> tuple[int | None, str]:
        status, body = support.send_request(f"http://127.0.0.1:{self.metrics_port}/ready")
        return status, body.decode()

    def stop_process(self) -> None:
        support.stop_process(self.process, signal.SIGTERM)


def start_instance(node: support.Node, database: str, *options: object) -> Instance:
    api_port, metrics_port = support.allocate_ports(), support.allocate_ports()
    name = f"deposits-{api_port}"
    process = credits.start_service(
        *("--committee", support.COMMITTEE_PATH, "--rpc-url", node.rpc_url, "--database", database, *options),
        *("--metrics-address", f"127.0.0.1:{metrics_port}", *credits.list_api_options(api_port)),
        name=name,
    )
    support.wait_until(lambda: credits.call_api(api_port, "credits")[0] == 200 or process.poll() is not None, 60)
    support.require_setup(process.poll() is None, f"{name} has exited: {support.read_last_line(name)}")
    time.sleep(2)
    return Instance(process, api_port, metrics_port)


def copy_database(source: str, target: str) -> None:
    credits.query_sqlite(f"VACUUM INTO '{target}'", source)


def delete_database(name: str) -> None:
    for path in Path().glob(f"{name}*"):
        path.unlink()


def check_original_readiness() -> str:
    (node,) = support.start_network(1)
    instance = start_instance(node, "original.sqlite")
    instance.register_address(clients.create_address(0))
    copy_database("original.sqlite", "copy.sqlite")
    start_instance(node, "copy.sqlite").stop_process()
    delete_database("copy.sqlite")
    new_instance = start_instance(node, "other.sqlite" if clients.IS_CONTROL else "copy.sqlite")
    new_instance.register_address(clients.create_address(1))
    new_instance.stop_process()
    instance.stop_process()
    instance = start_instance(node, "original.sqlite")
    if not support.wait_until(lambda: instance.read_readiness()[0] == 200, 10):
        raise support.CheckFailure(f"/ready of the original is {instance.read_readiness()}")
    return "the original is ready"


clients.run_check(check_original_readiness)
