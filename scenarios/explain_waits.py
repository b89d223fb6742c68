#!/usr/bin/env python3
"""Splits the waits of a run's slowest deposits into stages, and lists its slowest heights.

Usage: explain_waits.py OUTPUT_DIRECTORY [ROW_COUNT], for a run without --digest. Times are in
seconds, from the first submission. The stages, which add up to the wait beyond the delay:

  missed     until the pivot of the previous checkpoint was mined, which lacked the deposit
  block      until the next block of the pivot chain was mined
  proposal   from one delay later until the checkpoint's first proposal
  agreement  until the first node had the certificate
  delivery   until the exchange credited the deposit
"""

import bisect
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean, median

STAGES = ("missed", "block", "proposal", "agreement", "delivery")


class History:
    def __init__(self, path):
        self.submissions, self.credits, self.blocks, self.pivots = {}, {}, {}, {}
        self.final_times, self.vote_times = defaultdict(list), defaultdict(lambda: defaultdict(list))
        with open(path) as lines:
            self.delay_s = json.loads(next(lines))["confirmation_delay_ms"] / 1000
            for line in lines:
                self.add_record(json.loads(line))
        self.start_s = min(self.submissions.values())
        self.pivot_times, block = [], self.pivots[max(self.pivots)]
        while block in self.blocks:
            time, block = self.blocks[block]
            self.pivot_times.append(time)
        self.pivot_times.sort()

    def add_record(self, record):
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
            self.vote_times[record["height"]][record["kind"], record["round"]].append(time)

    def get_start_time(self, height):
        return min(min(times) for times in self.vote_times[height].values())

    def split_wait(self, transaction):
        submitted, (credited, height) = self.submissions[transaction], self.credits[transaction]
        missed = max(submitted, self.blocks.get(self.pivots.get(height - 1), (0,))[0])
        index = min(bisect.bisect_right(self.pivot_times, missed), len(self.pivot_times) - 1)
        mined, proposed = self.pivot_times[index], self.get_start_time(height)
        final = min(self.final_times[height])
        stages = (missed - submitted, mined - missed, proposed - mined - self.delay_s, final - proposed, credited - final)
        return sum(stages), height, stages

    def describe_height(self, height):
        """Returns the median time of each step since the previous certificate, with its vote count."""
        previous = min(self.final_times.get(height - 1) or [self.get_start_time(height)])
        steps = sorted((median(times), key, len(times)) for key, times in self.vote_times[height].items())
        text = " ".join(
            f"{'O' if kind == 'propose' else kind[0].upper()}{'' if round is None else round}"
            f"@{time - previous:.1f}" + (f"x{count}" if 1 < count < 200 else "")
            for time, (kind, round), count in steps
        )
        final_times = self.final_times[height]
        return f"h{height} t={previous - self.start_s:.0f} {text} F@{min(final_times) - previous:.1f}/{median(final_times) - previous:.1f}"


def format_stages(waits):
    return " ".join(f"{mean(stages[index] for _, _, stages in waits):.2f}" for index in range(len(STAGES)))


def main():
    history = History(Path(sys.argv[1]) / "history.jsonl")
    row_count = int(sys.argv[2]) if len(sys.argv) > 2 else 6
    waits = sorted(history.split_wait(key) for key in history.submissions if key in history.credits)
    slowest = waits[-max(1, len(waits) // 50) :]
    print(f"mean {' '.join(STAGES)}: all {format_stages(waits)}; slowest 2% {format_stages(slowest)}")
    by_height = defaultdict(list)
    for wait in slowest:
        by_height[wait[1]].append(wait)
    for height, group in sorted(by_height.items(), key=lambda item: -len(item[1]))[:row_count]:
        print(f"{len(group)} deposits, max {group[-1][0]:.1f}: {format_stages(group)} | {history.describe_height(height)}")
    durations = {
        height: min(times) - min(history.final_times[height - 1])
        for height, times in history.final_times.items()
        if height - 1 in history.final_times and history.vote_times[height]
    }
    print("longest heights (O proposal, P prepare, C commit, S sign, F first/median node final):")
    for height in sorted(durations, key=durations.get, reverse=True)[:row_count]:
        print(history.describe_height(height))


if __name__ == "__main__":
    main()
