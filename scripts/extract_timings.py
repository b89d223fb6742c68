#!/usr/bin/env python3
"""Writes when each node of one host voted and finalized, which the output of `--digest` omits.

The result has about 2 bytes per event. `tabulate_time.py` reads it.
"""

import argparse
import json
import lzma
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    """Omits the last line if a power loss has torn it."""
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]


def encode_differences(values: list[int]) -> list[int]:
    return [value - previous for previous, value in pairwise([0, *values])]


def extract_node(path: Path) -> dict[str, Any]:
    """Returns the node's start times, and for each step the heights with their first times."""
    steps: dict[str, dict[int, int]] = defaultdict(dict)
    starts = []
    for record in read_json_lines(path):
        time_ms, event = record["time_us"] // 1000, record["event"]
        if event == "process_started":
            starts.append(record)
        elif event in ("signed", "finalized"):
            steps[record.get("kind", event)].setdefault(record["height"], time_ms)
    return {
        "index": starts[0]["node"],
        "start_times_ms": [record["time_us"] // 1000 for record in starts],
        "steps": {
            step: [encode_differences(list(times)), encode_differences(list(times.values()))]
            for step, times in steps.items()
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network_directory", type=Path)
    parser.add_argument("sample_file", type=Path, help="the output of sample_host.py")
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    paths = sorted(arguments.network_directory.glob("*/**/history.jsonl"))
    timings = {
        "nodes": [extract_node(path) for path in paths],
        "samples": read_json_lines(arguments.sample_file),
    }
    with lzma.open(arguments.output_file, "wt") as file:
        json.dump(timings, file, separators=(",", ":"))


if __name__ == "__main__":
    main()
