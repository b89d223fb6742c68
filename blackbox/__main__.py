"""The commands `record`, `host` and `check`."""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import shutil
import sys
import time
from pathlib import Path

from .recorder import record_clients
from .run import Run
from .scenario import SCENARIOS
from .supervisor import Supervisor, exit_with_parent


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run a scenario on this machine and record it")
    host = commands.add_parser("host", help="run one machine's share of a scenario")
    for command, scenario in ((record, "short"), (host, "external")):
        command.add_argument("--scenario", choices=SCENARIOS, default=scenario)
        command.add_argument("--binary", type=Path, default=Path("target/release/pawl"))
        command.add_argument("--output-directory", type=Path, required=True)
        command.add_argument("--base-port", type=int, default=27500)
        command.add_argument("--seed", type=int, default=1)
    host.add_argument("--hosts", type=Path, required=True, help="host 0 runs the clients")
    host.add_argument("--host-index", type=int, required=True)
    host.add_argument("--start-at", type=float, required=True, help="Unix time")
    host.add_argument("--data-directory", type=Path, required=True)
    check = commands.add_parser("check", help="check a record; exit 0 only if all checks pass")
    check.add_argument("directories", type=Path, nargs="+", help="every host's output directory")
    check.add_argument("--faults", type=Path, help="JSON array of externally injected faults")
    return parser.parse_args()


def create_run(arguments: argparse.Namespace, data_directory: Path, node_hosts: list[str]) -> Run:
    scenario = SCENARIOS[arguments.scenario](arguments.seed)
    if node_hosts and scenario.has_partitions:
        raise SystemExit(f"--scenario {arguments.scenario} has partitions, which need `record`")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    run = Run(
        scenario=scenario,
        binary=arguments.binary.resolve(strict=True),
        network_directory=data_directory.resolve() / "network",
        output_directory=arguments.output_directory,
        base_port=arguments.base_port,
        seed=arguments.seed,
        node_hosts=node_hosts,
        start_time=0,
    )
    run.create_network()
    return run


def run_client_process(run: Run) -> None:
    exit_with_parent()
    record_clients(run)


async def supervise_until_exit(run: Run, clients: multiprocessing.Process) -> None:
    task = asyncio.create_task(Supervisor(run, 0).supervise_nodes())
    while clients.is_alive() and not task.done():
        await asyncio.sleep(0.2)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


def record_locally(arguments: argparse.Namespace) -> int:
    if any(arguments.output_directory.glob("*")):
        raise SystemExit(f"--output-directory {arguments.output_directory} is not empty")
    run = create_run(arguments, arguments.output_directory, [])
    run.start_time = time.time() + 0.5
    clients = multiprocessing.Process(target=run_client_process, args=(run,), daemon=True)
    clients.start()
    asyncio.run(supervise_until_exit(run, clients))
    clients.join()
    shutil.rmtree(run.network_directory)
    return int(clients.exitcode != 0)


def run_host(arguments: argparse.Namespace) -> int:
    hosts = arguments.hosts.read_text().split()
    if len(hosts) < 2 or not 0 <= arguments.host_index < len(hosts):
        raise SystemExit(f"--hosts needs at least 2 hosts and one at index {arguments.host_index}")
    run = create_run(arguments, arguments.data_directory, hosts[1:])
    run.start_time = arguments.start_at
    if arguments.host_index == 0:
        record_clients(run)
    else:
        asyncio.run(Supervisor(run, arguments.host_index - 1).supervise_nodes())
    return 0


def check_record(arguments: argparse.Namespace) -> int:
    # Imported here because the checks need blspy, which recording machines do not have.
    from .checks import build_report
    from .checks.record import Record, load_events

    external_faults = json.loads(arguments.faults.read_text()) if arguments.faults else []
    report = build_report(Record(load_events(arguments.directories), external_faults))
    print(json.dumps(report, indent=2))
    return int(not report["passed"])


if __name__ == "__main__":
    parsed = parse_arguments()
    handlers = {"record": record_locally, "host": run_host, "check": check_record}
    sys.exit(handlers[parsed.command](parsed))
