"""Runs the nodes of one host and injects that host's share of the scenario's faults."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .encoding import Json
from .proxy import PartitionProxy
from .run import Run, append_durable_event
from .scenario import Fault

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
DIRECTORY_FIELDS = {"disk": "data_directory", "guard": "guard_directory"}


def exit_with_parent() -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Supervisor:
    def __init__(self, run: Run, node_host_index: int) -> None:
        self.run = run
        self.nodes = {
            index: node
            for index, node in enumerate(run.read_json("manifest.json")["nodes"])
            if node["host_index"] == node_host_index
        }
        self.log_path = run.output_directory / f"supervisor-{node_host_index}.jsonl"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.node_locks = {index: asyncio.Lock() for index in self.nodes}
        self.events: list[Json] = []
        self.proxy = PartitionProxy(lambda: {i: item.pid for i, item in self.processes.items()})

    def start_node(self, index: int) -> None:
        config_path = self.run.network_directory / self.nodes[index]["config_path"]
        self.events.append({"type": "node_start", "node": index, "start": time.time()})
        with (self.run.output_directory / f"node-{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(
                [self.run.binary, "node", "--config", config_path],
                stdout=log,
                stderr=log,
                preexec_fn=exit_with_parent,
            )

    def log_exit(self, index: int, exit_code: int) -> None:
        self.events.append({"type": "node_exit", "node": index, "exit_code": exit_code})

    async def kill_nodes(self, indexes: list[int]) -> None:
        processes = {i: self.processes.pop(i) for i in indexes if i in self.processes}
        for process in processes.values():
            process.kill()
        for index, process in processes.items():
            if (exit_code := await asyncio.to_thread(process.wait)) != -signal.SIGKILL:
                self.log_exit(index, exit_code)

    async def pause_nodes(self, indexes: list[int]) -> None:
        self.signal_nodes(indexes, signal.SIGSTOP)
        for index in indexes:
            flags = os.WSTOPPED | os.WEXITED | os.WNOWAIT
            await asyncio.to_thread(os.waitid, os.P_PID, self.processes[index].pid, flags)

    def signal_nodes(self, indexes: list[int], number: int) -> None:
        for index in indexes:
            self.processes[index].send_signal(number)

    def list_directories(self, fault: Fault, indexes: list[int], state: str) -> list[Path]:
        """Return the directories of `indexes` that `fault` replaces with `state` (old or empty)."""
        return [
            self.run.network_directory / self.nodes[index][manifest_field]
            for index in indexes
            for fault_field, manifest_field in DIRECTORY_FIELDS.items()
            if getattr(fault, fault_field) == state
        ]

    async def inject_fault(self, fault_index: int, fault: Fault) -> None:
        indexes = [index for index in fault.nodes if index in self.nodes]
        if not indexes or time.time() > self.run.start_time + fault.start_s - fault.snapshot_age_s:
            return
        has_snapshot = "old" in (fault.disk, fault.guard)
        await self.run.sleep_until(fault.start_s - fault.snapshot_age_s * has_snapshot)
        # If a slow disk delays a fault, later faults of the same nodes wait for it.
        async with contextlib.AsyncExitStack() as locks:
            for index in indexes:
                await locks.enter_async_context(self.node_locks[index])
            await self.apply_fault(fault_index, fault, indexes)

    async def apply_fault(self, fault_index: int, fault: Fault, indexes: list[int]) -> None:
        old_paths = self.list_directories(fault, indexes, "old")
        empty_paths = self.list_directories(fault, indexes, "empty")
        if old_paths:
            await self.pause_nodes(indexes)
            for path in old_paths:
                await asyncio.to_thread(shutil.copytree, path, path.with_suffix(f".{fault_index}"))
            self.signal_nodes(indexes, signal.SIGCONT)
        await self.run.sleep_until(fault.start_s)
        previous_chunk_count = self.proxy.stalled_chunk_count
        if fault.kind == "kill":
            await self.kill_nodes(indexes)
        elif fault.kind == "pause":
            await self.pause_nodes(indexes)
        else:
            self.proxy.isolated_nodes = set(indexes)
        start = time.time()
        for path in old_paths + empty_paths:
            await asyncio.to_thread(shutil.rmtree, path)
        for path in old_paths:
            path.with_suffix(f".{fault_index}").rename(path)
        await asyncio.sleep(start + fault.duration_s - time.time())
        self.events.append(
            {
                "type": "fault",
                "index": fault_index,
                "nodes": indexes,
                "start": start,
                "end": time.time(),
                "stalled_chunk_count": self.proxy.stalled_chunk_count - previous_chunk_count,
            }
        )
        if fault.kind == "kill":
            for index in indexes:
                self.start_node(index)
        elif fault.kind == "pause":
            self.signal_nodes(indexes, signal.SIGCONT)
        else:
            self.proxy.isolated_nodes = set()

    def flush_events(self) -> None:
        while self.events:
            append_durable_event(self.log_path, self.events.pop(0))

    async def supervise_nodes(self) -> None:
        """Run until `run.end_time` or until cancelled, then kill the nodes."""
        run = self.run
        with contextlib.ExitStack() as listeners:
            for index in self.nodes if run.scenario.has_partitions else []:
                ports = run.base_port + 2 * index, run.get_backend_port(index)
                listeners.callback((await self.proxy.start_listener(index, *ports)).close)
            await run.sleep_until(0)
            try:
                for index in self.nodes:
                    self.start_node(index)
                async with asyncio.TaskGroup() as tasks:
                    for fault_index, fault in enumerate(run.scenario.faults):
                        tasks.create_task(self.inject_fault(fault_index, fault))
                    while time.time() < run.end_time:
                        for index, process in list(self.processes.items()):
                            if process.poll() is not None:
                                self.log_exit(index, self.processes.pop(index).returncode)
                        await asyncio.to_thread(self.flush_events)
                        await asyncio.sleep(0.2)
            finally:
                await self.kill_nodes(list(self.processes))
                self.flush_events()
