#!/usr/bin/env python3
"""A new database at the former path of a moved one passes its commands to the moved one, which then omits a credit.

Steps:
1. Register addresses 0 and 1 as deposit addresses. Move the database within its directory, and start it.
2. Start a new, empty database at the former path. There, give address 1 the role own. Stop it.
3. Restart the moved database. Deposit to addresses 1 and 0.

Promise: CREDIT-1; docs/exchange.md, Restoring ("A database at a new location gets a journal of its own").
Expected: both credits, or a report. With --control, the new database has another path in the same directory.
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


def check_moved_database() -> str:
    (node,) = support.start_network(1)
    addresses = [clients.create_address(index) for index in range(2)]
    instance = start_instance(node, "first.sqlite")
    for address in addresses:
        instance.register_address(address)
    instance.stop_process()
    copy_database("first.sqlite", "moved.sqlite")
    delete_database("first.sqlite")
    instance = start_instance(node, "moved.sqlite")

    new_path = "other.sqlite" if clients.IS_CONTROL else "first.sqlite"
    new_instance = start_instance(node, new_path)
    new_instance.register_address(addresses[1])
    support.run_pawl("deposits", "set-role", addresses[1], "own", "--database", new_path)
    new_instance.stop_process()

    instance.stop_process()
    instance = start_instance(node, "moved.sqlite")
    for index in (1, 0):
        support.send_transfer(node, addresses[index], 100 + index, "--wait")
    clients.require_within(lambda: 100 in instance.read_amounts(), 60, "the credit of address 0")
    if instance.read_amounts() != [100, 101]:
        reports = credits.list_reports(instance.process, instance.metrics_port, f"deposits-{instance.api_port}")
        raise support.CheckFailure(
            f"the credits are {instance.read_amounts()}, expected [100, 101]; /ready={instance.read_readiness()}; reports={reports}"
        )
    return "the moved database has ignored the commands of the new one"


clients.run_check(check_moved_database)
