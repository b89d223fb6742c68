#!/usr/bin/env python3
"""Prints this machine's CPU counters as JSON Lines, until it is ended.

Run it on each host beside `pawl testnet run`. All counters are clock ticks since the boot, or since
the start of each process. `tabulate_time.py` reads the samples through `extract_timings.py`.
"""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

INTERVAL_S = 10
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROGRAM_COUNT = 4


def read_program_ticks() -> dict[str, int]:
    """Returns the CPU time of the busiest programs, summed over their processes."""
    ticks: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
            ticks[name] += sum(map(int, fields.split()[11:13]))
    return dict(ticks.most_common(PROGRAM_COUNT))


def main() -> None:
    while True:
        counters = map(int, Path("/proc/stat").read_text().split()[1:9])
        sample = {
            "time_s": round(time.time(), 1),
            "states": dict(zip(CPU_STATES, counters, strict=True)),
            "programs": read_program_ticks(),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


if __name__ == "__main__":
    main()
