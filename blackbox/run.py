"""The settings of a run, its network directory and its event logs."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from .encoding import Json
from .scenario import Scenario

FORMAT_VERSION = 1
DRAIN_TIMEOUT_S = 60
AUDIT_TIMEOUT_S = 40


@dataclass
class Run:
    scenario: Scenario
    binary: Path
    network_directory: Path
    output_directory: Path
    base_port: int
    seed: int
    node_hosts: list[str]  # empty in a local run
    start_time: float

    @property
    def end_time(self) -> float:
        return self.start_time + self.scenario.duration_s + DRAIN_TIMEOUT_S + AUDIT_TIMEOUT_S

    async def sleep_until(self, offset_s: float) -> None:
        await asyncio.sleep(self.start_time + offset_s - time.time())

    def read_json(self, name: str) -> Json:
        value: Json = json.loads((self.network_directory / name).read_text())
        return value

    def get_backend_port(self, node_index: int) -> int:
        """Return the port on which a node listens when a proxy has its advertised port."""
        return self.base_port + 2 * self.scenario.node_count + node_index

    def create_network(self) -> None:
        """Run `pawl testnet init` and sync its files, unless `network_directory` exists."""
        scenario = self.scenario
        if self.network_directory.exists():
            if self.read_json("genesis.json")["name"] != f"testnet-{self.seed}":
                raise SystemExit(f"{self.network_directory} was not created with seed {self.seed}")
            return
        staging = self.network_directory.with_suffix(".partial")
        shutil.rmtree(staging, ignore_errors=True)
        staging.parent.mkdir(parents=True, exist_ok=True)
        options: dict[str, object] = {
            "nodes": scenario.node_count,
            "signers": scenario.signer_count,
            "confirmation-delay": f"{scenario.confirmation_delay_s}s",
            "term-length": scenario.term_length,
            "block-rate": scenario.blocks_per_s,
            "base-port": self.base_port,
            "seed": self.seed,
            "accounts": 100,
        }
        if self.node_hosts:
            options["hosts"] = hosts_path = self.output_directory / "node-hosts.txt"
            hosts_path.write_text("\n".join(self.node_hosts) + "\n")
        arguments = [f"--{name}={value}" for name, value in options.items()]
        command = [str(self.binary), "testnet", "init", str(staging), *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        for index, node in enumerate(json.loads((staging / "manifest.json").read_text())["nodes"]):
            path = staging / node["config_path"]
            path.write_text(self.edit_config(index, path.read_text()))
        for path in [*staging.rglob("*"), staging]:
            sync_path(path)
        staging.rename(self.network_directory)
        for path in self.network_directory.parents[:2]:
            sync_path(path)

    def edit_config(self, node_index: int, config: str) -> str:
        scenario = self.scenario
        if scenario.has_partitions:
            line = f'listen_address = "127.0.0.1:{self.get_backend_port(node_index)}"'
            config = re.sub(r"(?m)^listen_address = .*", line, config, count=1)
        if (share := scenario.last_node_hash_share) is not None:
            if node_index != scenario.node_count - 1:
                share = (1 - share) / (scenario.node_count - 1)
            line = f"hash_rate = {share * scenario.blocks_per_s * 1024}"
            config = re.sub(r"(?m)^hash_rate = .*", line, config)
        return config


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def append_durable_event(path: Path, event: Json) -> None:
    with path.open("a") as file:
        file.write(json.dumps(event | {"time": time.time()}) + "\n")
    sync_path(path)
