#!/usr/bin/env python3
"""Prints Markdown tables of where a run's time went: deposits, checkpoints, machines and the tail.

Each host's directory has its output of `pawl testnet run`, and `timings.json.xz` from
`extract_timings.py`. `explain_waits.py` defines the stages of a deposit.
"""

import argparse
import bisect
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from pathlib import Path
from statistics import mean
from typing import Any, NamedTuple

from explain_waits import STAGES, History, read_output_file

VOTE_STEPS = ("propose", "prepare", "commit", "sign")
# A node that has no key and no client defers the sync after which it reports a checkpoint.
SIGNER_FINALITY, OTHER_FINALITY = "final at signers", "final at other nodes"
# A node that started at most this long ago counts as catching up.
CATCH_UP_S = 60
BUSY_SHARE = 0.8
ROW_COUNT = 5
CPU_GROUPS = {
    "user code": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "waiting for the disk": ("iowait",),
    "taken by the hypervisor": ("steal",),
    "idle": ("idle",),
}


class Arrival(NamedTuple):
    """One node has done one step of one height."""

    time_s: float
    node_index: int
    host_index: int


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def format_percentiles(values: Sequence[float], *shares: float) -> list[str]:
    return [f"{get_percentile(values, share):.2f}" for share in shares]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(map(str, row))} |")
    print()


class Run:
    def __init__(self, directories: list[Path]) -> None:
        self.history = History(directories)
        settings = next(read_output_file(directories[0], "run.json"))
        self.start_s = settings["start_unix_ms"] / 1000
        self.arrivals: dict[str, dict[int, list[Arrival]]] = defaultdict(lambda: defaultdict(list))
        self.start_times: dict[int, list[float]] = {}
        self.samples: dict[int, list[dict[str, Any]]] = {}
        for directory in directories:
            with lzma.open(directory / "timings.json.xz") as file:
                timings = json.load(file)
            host_index = timings["nodes"][0]["index"] % len(settings["hosts"]["addresses"])
            self.samples[host_index] = timings["samples"]
            for node in timings["nodes"]:
                self.add_node(node, host_index)
        for height, arrivals in self.arrivals[SIGNER_FINALITY].items():
            self.history.final_times[height].append(min(arrivals).time_s)
        for step in VOTE_STEPS:
            for height, arrivals in self.arrivals[step].items():
                self.history.vote_times[height][step].append(min(arrivals).time_s)

    def add_node(self, node: dict[str, Any], host_index: int) -> None:
        self.start_times[node["index"]] = [time / 1000 for time in node["start_times_ms"]]
        finality = SIGNER_FINALITY if "sign" in node["steps"] else OTHER_FINALITY
        for name, (heights, times) in node["steps"].items():
            step = finality if name == "finalized" else name
            for height, time_ms in zip(accumulate(heights), accumulate(times), strict=True):
                self.arrivals[step][height].append(
                    Arrival(time_ms / 1000, node["index"], host_index)
                )

    def list_eligible_times(self, start_s: float, end_s: float) -> dict[int, float]:
        """Returns when the pivot was one delay old, for each height final in the interval."""
        history = self.history
        return {
            height: history.blocks[pivot][0] + history.delay_s
            for height, pivot in history.pivots.items()
            if pivot in history.blocks
            and pivot != history.pivots.get(height - 1)
            and start_s <= min(history.final_times[height], default=0) < end_s
        }

    def compute_cpu_shares(self, host_index: int, start_s: float, end_s: float) -> dict[str, float]:
        """Returns the share of the host's cores in each state, and of each program's CPU time."""
        samples = [it for it in self.samples[host_index] if start_s <= it["time_s"] <= end_s]
        if len(samples) < 2:
            return {}
        first, last = samples[0], samples[-1]
        ticks = {state: count - first["states"][state] for state, count in last["states"].items()}
        groups = {name: sum(ticks[it] for it in states) for name, states in CPU_GROUPS.items()}
        for name, count in last["programs"].items():
            # The total of a program falls when one of its processes ends.
            if count >= first["programs"].get(name, count + 1):
                groups[f"in the program {name}"] = count - first["programs"][name]
        return {name: count / sum(ticks.values()) for name, count in groups.items()}


def print_deposits(history: History, start_s: float, end_s: float) -> None:
    deposits = [
        transaction
        for transaction, (time, _) in history.credits.items()
        if start_s <= time < end_s and transaction in history.submissions
    ]
    waits = sorted(map(history.split_wait, deposits))
    rows = []
    for name, group in (("All", waits), ("Slowest 1%", waits[-max(1, len(waits) // 100) :])):
        columns = zip(*((wait.total_s, *wait.stages_s) for wait in group), strict=True)
        rows.append([name, len(group), *(f"{mean(column):.2f}" for column in columns)])
    print_table(["Deposits", "Count", "Mean wait, s", *STAGES], rows)
    times = history.pivot_times
    submissions = (history.submissions[transaction] for transaction in deposits)
    gaps = [times[min(bisect.bisect(times, it), len(times) - 1)] - it for it in submissions]
    series = {"Wait": [wait.total_s for wait in waits], "Until the next pivot block": gaps}
    rows = [[name, *format_percentiles(values, 0.5, 0.99, 1)] for name, values in series.items()]
    print_table(["Seconds", "Median", "p99", "Longest"], rows)


def print_checkpoints(run: Run, eligible_times: dict[int, float]) -> None:
    lags: dict[str, list[list[float]]] = defaultdict(list)
    for height, eligible_s in eligible_times.items():
        for step in (*VOTE_STEPS, SIGNER_FINALITY, OTHER_FINALITY):
            if arrivals := run.arrivals[step][height]:
                lags[step].append([arrival.time_s - eligible_s for arrival in arrivals])
    rows = []
    for step, heights in lags.items():
        cells = [
            "; ".join(format_percentiles([get_percentile(it, share) for it in heights], 0.5, 0.99))
            for share in (0, 0.5, 0.9, 1)
        ]
        rows.append([step, get_percentile(map(len, heights), 0.5), *cells])
    title = f"Seconds after the pivot's delay: median; p99 of {len(eligible_times)} checkpoints"
    print_table([title, "Count", "First", "Half", "90%", "Last"], rows)


def print_machines(shares: dict[int, dict[str, float]]) -> None:
    columns: dict[str, list[float]] = defaultdict(list)
    for host_shares in shares.values():
        for name, share in host_shares.items():
            columns[name].append(100 * share)
    rows = [
        [name, len(values), *format_percentiles(values, 0, 0.5, 0.9, 1)]
        for name, values in columns.items()
        if 2 * len(values) > len(shares)
    ]
    print_table(["% of a machine's cores", "Machines", "Lowest", "Median", "90%", "Highest"], rows)


def print_tail(run: Run, heights: Iterable[int], shares: dict[int, dict[str, float]]) -> None:
    """Attributes the time by which signers finalized after 90% of them had."""
    causes: dict[str, float] = defaultdict(float)
    host_times: dict[int, float] = defaultdict(float)
    last_counts: Counter[int] = Counter()
    for height in heights:
        arrivals = sorted(run.arrivals[SIGNER_FINALITY][height])
        tail = arrivals[int(0.9 * len(arrivals)) :]
        last_counts[tail[-1].host_index] += 1
        for time_s, node_index, host_index in tail:
            if any(0 <= time_s - it < CATCH_UP_S for it in run.start_times[node_index]):
                cause = "The node had restarted"
            elif shares[host_index].get("idle", 1) < 1 - BUSY_SHARE:
                cause = f"Its machine was over {BUSY_SHARE:.0%} busy"
            else:
                cause = "Neither"
            causes[cause] += time_s - tail[0].time_s
            host_times[host_index] += time_s - tail[0].time_s
    total_s = sum(causes.values())
    print_table(
        ["Time in the tail", "Share"], [[k, f"{v / total_s:.0%}"] for k, v in causes.items()]
    )
    rows = [
        [
            host_index,
            f"{host_times[host_index] / total_s:.1%}",
            last_counts[host_index],
            *(f"{shares[host_index].get(name, float('nan')):.0%}" for name in CPU_GROUPS),
        ]
        for host_index in sorted(host_times, key=host_times.__getitem__, reverse=True)[:ROW_COUNT]
    ]
    print_table(["Host", "Share of the tail", "Times last", *CPU_GROUPS], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument(
        "--interval",
        nargs=2,
        type=float,
        action="append",
        required=True,
        metavar=("START_S", "END_S"),
        help="of finality, from the start of the run; can be repeated",
    )
    arguments = parser.parse_args()
    run = Run(arguments.directories)
    for interval in arguments.interval:
        start_s, end_s = (run.start_s + time for time in interval)
        eligible_times = run.list_eligible_times(start_s, end_s)
        if not eligible_times:
            parser.error(f"no checkpoint with a new pivot became final in --interval {interval}")
        print(f"### Final from {interval[0]:.0f} to {interval[1]:.0f} s\n")
        shares = {index: run.compute_cpu_shares(index, start_s, end_s) for index in run.samples}
        print_deposits(run.history, start_s, end_s)
        print_checkpoints(run, eligible_times)
        print_machines(shares)
        print_tail(run, eligible_times, shares)


if __name__ == "__main__":
    main()
