#!/usr/bin/env python3
"""Prints for each node, per transfer: the time for which its event loop is busy, which includes the
waits for forked threads; the CPU time of that thread; and the CPU time of all threads.

Usage: measure_engine_cost.py PAWL OUTPUT_DIRECTORY [ARGUMENT...]

It runs scenarios/engine-cost.toml with the arguments of `pawl testnet run`, and reads /proc during
the window `steady`. With PERF_NODE=INDEX it also writes that node's call stacks to
OUTPUT_DIRECTORY/perf.data.
"""

import json
import os
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from urllib.request import urlopen

SCENARIO_PATH = Path(__file__).parent.parent / "scenarios" / "engine-cost.toml"
STARTUP_SECONDS = 14


def read_index(process_id: str) -> str:
    return Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[-2]


def find_nodes(runner_id: int) -> dict[str, str]:
    """Returns the process id of each node, by its index, which is its last argument."""
    tasks = Path(f"/proc/{runner_id}/task").iterdir()
    process_ids = [it for task in tasks for it in (task / "children").read_text().split()]
    return dict(sorted((read_index(it), it) for it in process_ids))


def read_times(process_id: str, rpc_url: str) -> tuple[float, float, float]:
    """Returns the event loop's busy time, and the CPU times of its thread and of the process."""
    metrics = urlopen(rpc_url.rstrip("/") + "/metrics").read().decode()
    busy_s = float(metrics.split("pawl_input_duration_seconds_sum ")[1].split()[0])
    engine_ns = int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0])
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return busy_s, engine_ns / 1e9, (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    program, output_directory, *arguments = sys.argv[1:]
    window = tomllib.loads(SCENARIO_PATH.read_text())["windows"]["steady"]
    start_s, end_s = (int(window[key].removesuffix("s")) for key in ["start", "end"])
    started_at = int(time.time()) + STARTUP_SECONDS
    command = [program, "testnet", "run", str(SCENARIO_PATH), "--digest", "--seed", "1"]
    command += ["--start-at", str(started_at), "--output-directory", output_directory]
    runner = subprocess.Popen([*command, *arguments], stdout=subprocess.DEVNULL)
    time.sleep(started_at + start_s - time.time())
    nodes = find_nodes(runner.pid)
    manifest = json.loads((Path(output_directory) / "network" / "manifest.json").read_text())
    urls = {index: manifest["nodes"][int(index)]["rpc_url"] for index in nodes}
    first_times = {index: read_times(nodes[index], urls[index]) for index in nodes}
    if index := os.environ.get("PERF_NODE"):
        output = ["-o", f"{output_directory}/perf.data", "sleep", str(end_s - start_s)]
        subprocess.Popen(["perf", "record", "-q", "-g", "-F", "1999", "-p", nodes[index], *output])
    time.sleep(started_at + end_s - time.time())
    last_times = {index: read_times(nodes[index], urls[index]) for index in nodes}
    runner.wait()
    report = json.loads((Path(output_directory) / "report.json").read_text())
    rate = report["windows"]["steady"]["final_transfers_per_s"]
    print(
        f"{rate:.0f} final/s, passed {report['passed']}; µs per transfer, busy/engine/all:", end=""
    )
    for index in nodes:
        times = zip(first_times[index], last_times[index], strict=True)
        costs_us = (1e6 * (last - first) / (rate * (end_s - start_s)) for first, last in times)
        print(f"  node {index}", "/".join(f"{cost:.1f}" for cost in costs_us), end="")
    print()


main()
