#!/usr/bin/env python3
"""Splits the waits of a run's slowest deposits into stages, and lists its slowest heights.

Usage: explain_waits.py OUTPUT_DIRECTORY..., with the output of each host of a run without --digest.
Times are in seconds, from the first submission. The stages add up to the wait beyond the delay:

  missed     until the pivot of the previous checkpoint was mined, which lacked the deposit
  block      until the next block of the pivot chain was mined
  proposal   from one delay later until the checkpoint's first proposal
  agreement  until the first node had the certificate
  delivery   until the exchange credited the deposit
"""

import bisect
import gzip
import json
import signal
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median
from typing import Any, NamedTuple

STAGES = ("missed", "block", "proposal", "agreement", "delivery")
ROW_COUNT = 6
# A step with fewer votes shows their number.
FULL_VOTE_COUNT = 200


class Wait(NamedTuple):
    total_s: float
    height: int
    stages_s: tuple[float, ...]


def read_output_file(directory: Path, name: str) -> Iterator[dict[str, Any]]:
    """Yields the records of a host's file, which `--max-output-bytes` compresses."""
    path = directory / name
    with path.open() if path.exists() else gzip.open(f"{path}.gz", "rt") as lines:
        yield from map(json.loads, lines)


class History:
    def __init__(self, directories: list[Path]) -> None:
        self.submissions: dict[str, float] = {}
        self.credits: dict[str, tuple[float, int]] = {}
        self.blocks: dict[str, tuple[float, str]] = {}
        self.pivots: dict[int, str] = {}
        self.final_times: dict[int, list[float]] = defaultdict(list)
        self.vote_times: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        for directory in directories:
            records = read_output_file(directory, "history.jsonl")
            self.delay_s = next(records)["confirmation_delay_ms"] / 1000
            for record in records:
                self.add_record(record)
        self.start_s = min(self.submissions.values())
        self.pivot_times: list[float] = []
        block = self.pivots[max(self.pivots)]
        while block in self.blocks:
            time, block = self.blocks[block]
            self.pivot_times.append(time)
        self.pivot_times.sort()

    def add_record(self, record: dict[str, Any]) -> None:
        time, event = record["time_us"] / 1e6, record["event"]
        if event == "submitted" and record["is_deposit"] and not record["is_double_spent"]:
            self.submissions.setdefault(record["transaction"], time)
        elif event == "credited":
            self.credits.setdefault(record["transaction"], (time, record["checkpoint_height"]))
        elif event == "block_mined":
            self.blocks[record["block"]] = (time, record["parent"])
        elif event == "certificate":
            self.pivots[record["height"]] = record["pivot"]
        elif event == "finalized":
            self.final_times[record["height"]].append(time)
        elif event == "signed":
            letter = "O" if record["kind"] == "propose" else record["kind"][0].upper()
            step = letter if record["round"] is None else f"{letter}{record['round']}"
            self.vote_times[record["height"]][step].append(time)

    def get_start_time(self, height: int) -> float:
        return min(min(times) for times in self.vote_times[height].values())

    def split_wait(self, transaction: str) -> Wait:
        submitted, (credited, height) = self.submissions[transaction], self.credits[transaction]
        missed = max(submitted, self.blocks.get(self.pivots.get(height - 1, ""), (0, ""))[0])
        index = min(bisect.bisect_right(self.pivot_times, missed), len(self.pivot_times) - 1)
        mined, proposed = self.pivot_times[index], self.get_start_time(height)
        final = min(self.final_times[height])
        stages = (
            missed - submitted,
            mined - missed,
            proposed - mined - self.delay_s,
            final - proposed,
            credited - final,
        )
        return Wait(sum(stages), height, stages)

    def describe_height(self, height: int) -> str:
        """Returns the median time of each step since the previous certificate."""
        previous = min(self.final_times.get(height - 1) or [self.get_start_time(height)])
        steps = sorted(
            (median(times), key, len(times)) for key, times in self.vote_times[height].items()
        )
        text = " ".join(
            f"{step}@{time - previous:.1f}"
            + (f"x{count}" if step[0] != "O" and count < FULL_VOTE_COUNT else "")
            for time, step, count in steps
        )
        final_times = self.final_times[height]
        final = f"F@{min(final_times) - previous:.1f}/{median(final_times) - previous:.1f}"
        return f"h{height} t={previous - self.start_s:.0f} {text} {final}"


def format_stages(waits: list[Wait]) -> str:
    columns = zip(*(wait.stages_s for wait in waits), strict=True)
    return " ".join(f"{mean(column):.2f}" for column in columns)


def main() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    history = History(list(map(Path, sys.argv[1:])))
    waits = sorted(history.split_wait(key) for key in history.submissions if key in history.credits)
    slowest = waits[-max(1, len(waits) // 50) :]
    print(f"mean {' '.join(STAGES)}: {format_stages(waits)}; slowest 2%: {format_stages(slowest)}")
    by_height = defaultdict(list)
    for wait in slowest:
        by_height[wait.height].append(wait)
    for height, group in sorted(by_height.items(), key=lambda item: -len(item[1]))[:ROW_COUNT]:
        summary = f"{len(group)} deposits, max {group[-1].total_s:.1f}: {format_stages(group)}"
        print(f"{summary} | {history.describe_height(height)}")
    durations = {
        height: min(times) - min(history.final_times[height - 1])
        for height, times in history.final_times.items()
        if height - 1 in history.final_times and history.vote_times[height]
    }
    print("longest heights (O proposal, P prepare, C commit, S sign, F first/median node final):")
    for height in sorted(durations, key=durations.__getitem__, reverse=True)[:ROW_COUNT]:
        print(history.describe_height(height))


if __name__ == "__main__":
    main()
