#!/usr/bin/env python3
"""Runs a capacity benchmark with PAWL_TRACE, and prints where the time goes.

Usage: time_table.py DIRECTORY [COMMAND...]. Without COMMAND, it reads an earlier run.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

DELAY_S = int(os.environ.get("DELAY_S", "8"))
TRAFFIC_S = int(os.environ.get("TRAFFIC_S", "50"))
WINDOW_START_S = DELAY_S + 10
JOB_CLASSES = ["sync", "sign", "vote", "chain", "signatures", "state", "background"]


def sample_threads(directory: Path, process: subprocess.Popen[bytes]) -> None:
    """Records each thread's scheduler counters every second, and its state 20 times a second."""
    with open(directory / "threads.jsonl", "w") as output:
        while process.poll() is None:
            rows: dict[str, list] = {}
            for _ in range(20):
                for trace in directory.glob("*.trace"):
                    try:
                        for task in Path(f"/proc/{trace.stem}/task").iterdir():
                            name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
                            key = f"{trace.stem} {task.name} {'main' if task.name == trace.stem else name}"
                            if key not in rows:
                                rows[key] = [*map(int, (task / "schedstat").read_text().split()[:2]), 0]
                            rows[key][2] += fields[0] == "D"
                    except (OSError, IndexError, ValueError):
                        continue
                time.sleep(0.04)
            print(json.dumps([time.time(), rows]), file=output)


def format_quantiles(values: list[float]) -> str:
    values = sorted(values) or [0]
    return " ".join(f"{values[min(int(it * len(values)), len(values) - 1)]:.2f}" for it in (0.5, 0.9, 0.99, 1))


def print_phases(traces: dict[str, list], start: float) -> None:
    events: dict[str, dict] = defaultdict(lambda: defaultdict(dict))
    for process_id, lines in traces.items():
        for at, kind, *fields in lines:
            if kind == "tx":
                transfer = events[fields[1]]
                transfer[fields[0]].setdefault(process_id, at)
                if fields[0] == "executed":
                    transfer["last executed"][process_id] = at
                if fields[0] == "sent":
                    transfer["due"], transfer["sender"] = int(fields[2]) / 1e6, int(fields[3])
    names = ["send", "admit", "in block", "at all", "executed", "certified", "credited", "wait"]
    rows = []
    for it in events.values():
        if it["credited"] and it["sent"] and it["stored"]:
            times = [it["due"], min(it["sent"].values()), min(it["admitted"].values(), default=it["due"]),
                     min(it["stored"].values()), max(it["stored"].values()),
                     max(it["last executed"].values(), default=it["due"]),
                     min(it["certified"].values()) - DELAY_S, min(it["credited"].values()) - DELAY_S]
            rows.append([b - a for a, b in zip(times, times[1:])] + [times[-1] - times[0], it["sender"], it["due"] - start])
    rows.sort(key=lambda it: it[7])
    slowest = rows[len(rows) * 99 // 100:]
    print(f"phase p50 p90 p99 max | mean of slowest 1%; {len(rows)} of {len(events)} credited")
    for index, name in enumerate(names):
        print(name, format_quantiles([it[index] for it in rows]), f"| {sum(it[index] for it in slowest) / len(slowest):.2f}")
    print("slowest senders", Counter(it[8] for it in slowest).most_common(4), "due", Counter(int(it[9]) for it in slowest).most_common(3))
    print("uncredited senders", Counter(it["sender"] for it in events.values() if it["sent"] and not it["credited"]).most_common(4))


def print_shares(directory: Path, traces: dict[str, list], start: float) -> None:
    first, last = start + WINDOW_START_S, start + TRAFFIC_S
    nodes = [it for it, lines in traces.items() if any(line[1] == "limits" for line in lines)]
    signers = [it for it in nodes if any(line[1] == "signed" for line in traces[it])]
    total_us: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    lengths = []
    for process_id in signers:
        for at, kind, *fields in traces[process_id]:
            if not first <= at < last:
                continue
            if kind == "work":
                for name, value in zip(["observe", "update", "admit", "select"], fields[1:]):
                    total_us[("job " if fields[0] == "true" else "inline work ") + name] += int(value)
            elif kind in ("wait", "inline", "turn", "idle"):
                total_us[f"{kind} {fields[0].rsplit('/', 1)[-1]}"] += int(fields[1])
            elif kind == "job":
                total_us["pool " + JOB_CLASSES[int(fields[0])]] += int(fields[1])
            elif kind == "block":
                total_us["store block"] += int(fields[3])
                if fields[1] == "true":
                    lengths.append(int(fields[2]))
            elif kind == "changes":
                counts.update(effective=int(fields[0]), undone=int(fields[1]))
            elif kind == "dropped":
                counts.update(dropped=int(fields[0]))
            elif kind == "execute":
                counts.update(executed=int(fields[0]))
            elif kind == "finalize":
                counts.update(final=int(fields[1]), heights=1000)
            elif kind == "batch":
                counts.update(checked=int(fields[1]), added=int(fields[2]), refused=int(fields[3]))
    scale = len(signers) * (last - first)
    print("% of a core:", ", ".join(f"{name} {value / scale / 1e4:.0f}" for name, value in sorted(total_us.items()) if value / scale > 5e3))
    print("k/s:", ", ".join(f"{name} {value / scale / 1e3:.1f}" for name, value in counts.items()),
          f"mined {sum(lengths) / (last - first) / 1e3:.0f} in {len(lengths)} blocks, {sum(it > 20500 for it in lengths)} full")
    samples = [it for it in map(json.loads, open(directory / "threads.jsonl")) if first <= it[0] < last]
    shares: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
    for (_, before), (_, after) in zip(samples, samples[1:]):
        for key, row in after.items():
            process_id, _, name = key.split(" ", 2)
            if process_id in signers or process_id not in nodes:
                name, divisor = (name, len(signers)) if process_id in signers else ("runner", 1)
                old, length = before.get(key, [0, 0]), samples[-1][0] - samples[0][0]
                values = [(row[0] - old[0]) / 1e9 / length, (row[1] - old[1]) / 1e9 / length, row[2] / 20 / (len(samples) - 1)]
                shares[name] = [a + 100 * b / divisor for a, b in zip(shares[name], values)]
    print("compute/core/disk %:", ", ".join(f"{name} " + "/".join(f"{it:.0f}" for it in row) for name, row in shares.items() if sum(row) > 1))


def print_timeline(traces: dict[str, list], start: float) -> None:
    rows: dict[int, Counter[str]] = defaultdict(Counter)
    for at, kind, *fields in next(it for it in traces.values() if any(line[1] == "signed" for line in it)):
        row = rows[int(at - start) // 5]
        if kind == "batch":
            row.update(added=int(fields[2]))
        elif kind == "changes":
            row.update(net=int(fields[0]) - int(fields[1]))
        elif kind == "finalize":
            row.update(final=int(fields[1]))
        elif kind == "limits":
            row["ready"], row["pending"] = 5 * int(fields[0]), 5 * int(fields[1])
            row["limit"] = 5 * min(*map(int, fields[2:5]), 9_999_000)
    for name in ["added", "net", "final", "ready", "pending", "limit"]:
        print(name, *(rows[index][name] // 5000 for index in range(12)))


def main() -> None:
    directory = Path(sys.argv[1]).resolve()
    if command := sys.argv[2:]:
        directory.mkdir(parents=True)
        sample_threads(directory, subprocess.Popen(command, env={**os.environ, "PAWL_TRACE": str(directory)}))
    traces = {path.stem: [(int(it[0]) / 1e6, *it[1:]) for it in map(str.split, path.open())] for path in directory.glob("*.trace")}
    start = min(int(it[4]) / 1e6 for lines in traces.values() for it in lines if it[1:3] == ("tx", "sent"))
    print_phases(traces, start)
    print_shares(directory, traces, start)
    print_timeline(traces, start)


if __name__ == "__main__":
    main()
