"""Release selection, unit emulation, Prometheus and recovery functions for the operator's checks.

Run the checks from the repository's root, because they read `deploy/`.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import operations
import support

IS_CONTROL = "--control" in sys.argv
PAWL_PREVIOUS_BINARY = os.path.abspath(os.environ.get("PAWL_PREVIOUS_BINARY", "target/previous/pawl"))
DEPLOY_DIRECTORY = operations.REPOSITORY_DIRECTORY / "deploy"
MAX_RESTART_COUNT = 150


@contextlib.contextmanager
def use_binary(binary: str) -> Iterator[None]:
    """Make the functions of `support` run `binary`."""
    support.require_setup(os.access(binary, os.X_OK), f"{binary} is not executable")
    current_binary, support.PAWL_BINARY = support.PAWL_BINARY, binary
    try:
        yield
    finally:
        support.PAWL_BINARY = current_binary


def start_unit(unit_name: str, command: Sequence[object], log_name: str) -> list[int]:
    """Run `command` with the RestartSec and RestartPreventExitStatus of deploy/`unit_name`.

    Return a list to which each exit status is appended.
    """
    settings = dict(re.findall(r"^(\w+)=(.*)$", (DEPLOY_DIRECTORY / unit_name).read_text(), re.MULTILINE))
    final_statuses = {0, *map(int, settings.get("RestartPreventExitStatus", "").split())}
    exit_statuses: list[int] = []

    def supervise_process() -> None:
        for _ in range(MAX_RESTART_COUNT):
            exit_statuses.append(support.start_process(command, log_name, stdout=subprocess.DEVNULL).wait())
            if exit_statuses[-1] in final_statuses:
                return
            time.sleep(float(settings["RestartSec"]))

    threading.Thread(target=supervise_process, daemon=True).start()
    return exit_statuses


def start_prometheus(targets_by_job: dict[str, list[str]], interval_s: int = 5) -> str:
    """Start Prometheus with the unchanged deploy/alerts.yml, wait until every target is up, and return its URL."""
    config = {
        "global": {"scrape_interval": f"{interval_s}s", "evaluation_interval": f"{interval_s}s"},
        "rule_files": [str(DEPLOY_DIRECTORY / "alerts.yml")],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [target.removeprefix("http://") for target in targets]}]}
            for job, targets in targets_by_job.items()
        ],
    }
    Path("prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{support.allocate_ports()}"
    options = ("--config.file=prometheus.yml", "--storage.tsdb.path=prometheus-data", f"--web.listen-address={address}")
    support.start_process(["prometheus", *options], "prometheus")
    url, target_count = f"http://{address}", sum(map(len, targets_by_job.values()))
    is_scraping = support.wait_until(lambda: len(query_prometheus(url, "up==1")) == target_count, 45)
    support.require_setup(is_scraping, f"Prometheus does not scrape {target_count} targets within 45 s")
    return url


def query_prometheus(url: str, expression: str) -> list[support.Json]:
    status, body = support.send_request(f"{url}/api/v1/query?query={expression}")
    return list(json.loads(body)["data"]["result"]) if status == 200 else []


def list_firing_alerts(url: str) -> set[str]:
    status, body = support.send_request(f"{url}/api/v1/alerts")
    support.require_setup(status == 200, f"/api/v1/alerts returned status {status}")
    return {alert["labels"]["alertname"] for alert in json.loads(body)["data"]["alerts"] if alert["state"] == "firing"}


def recover_network(
    signers: Sequence[support.Node], other_nodes: Sequence[support.Node], genesis_path: Path, name: str, *options: object
) -> Path:
    """Run steps 2 to 6 of docs/recovery.md on stopped nodes, without starting them. Return the new genesis path."""

    def get_key_options(node: support.Node) -> tuple[object, ...]:
        directory = node.config_path.parent
        return ("--keystore-file", directory / "keystore.json", "--guard-directory", directory / "guard")

    export_paths = [f"{name}-{node.name}.json" for node in signers]
    for node, export_path in zip(signers, export_paths):
        support.run_pawl("key", "export-guard", export_path, *get_key_options(node))
    time.sleep(1)  # --time has a resolution of 1 s, and must not precede the certified time.
    report = support.run_pawl(
        *("genesis", "recover", "--genesis-file", genesis_path, "--data-directory", signers[0].data_directory),
        *("--guard", *export_paths, "--time", operations.format_current_time(), "--output-directory", name, *options),
    )
    print(*(line for line in report.stderr.splitlines() if not line.startswith(("Survivor", "The new", "Created"))), sep="\n")
    new_genesis_path = Path(name, "genesis.json").absolute()
    for node in signers:
        support.run_pawl("key", "renew-guard", new_genesis_path, *get_key_options(node))
    for node in (*signers, *other_nodes):
        node.edit_config(r"genesis_file = .*", f'genesis_file = "{new_genesis_path}"')
        node.edit_config(r"chain_id = .*", f'chain_id = "{report.stdout.split()[-1]}"')
        node.edit_config(r"data_directory = .*", f'data_directory = "{name}-data"')
        node.data_directory = node.config_path.with_name(f"{name}-data")
    return new_genesis_path


def start_nodes(nodes: Sequence[support.Node], height: int = 1) -> None:
    """Start `nodes`, and wait until each is current and has checkpoint `height`."""
    for node in nodes:
        support.start_node(node)
    support.wait_for_height(nodes, height, 40)
    for node in nodes:
        support.require_setup(support.wait_until(node.is_ready, 20), f"{node.name} is not ready within 20 s")


def run_deposits(
    node: support.Node, committee_path: object, *options: object, name: str = "deposits"
) -> subprocess.CompletedProcess[str]:
    """Run `pawl deposits` on `name`.sqlite up to the checkpoint after the current one of `node`."""
    files = ("--committee", committee_path, "--addresses", support.ADDRESSES_PATH, "--database", f"{name}.sqlite")
    arguments = ("--rpc-url", node.rpc_url, "--until-height", node.get_height() + 1, *files, *options)
    return support.run_pawl("deposits", *arguments, check=False)
