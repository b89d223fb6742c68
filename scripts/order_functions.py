#!/usr/bin/env python3
"""Regenerates crates/pawl/function_order.ld, which makes the functions that a node runs contiguous.

Run it in the repository's root, on x86-64 Linux. It builds a release binary, traces its nodes in a
few local scenarios, and writes patterns of function names: first those that an idle node runs every
few seconds, then all others that ran. A stale file costs memory and CPU time, and changes no
result.
"""

import argparse
import os
import re
import struct
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

OUTPUT_FILE = Path("crates/pawl/function_order.ld")
IDLE_SCENARIO = (
    "scenarios/standard.toml --set groups.relays.count=10 --set groups.signers.count=10"
    " --set chain.confirmation_delay='3s' --set duration='70s' --set traffic.duration='60s'"
    " --set traffic.peak={start='59s',end='60s',factor=10}"
    " --set windows={off_peak={start='5s',end='59s'},peak={start='59s',end='60s'}}"
)
OTHER_SCENARIOS = (
    "scenarios/calm-small.toml --set traffic.background={transfers_per_s=500}"
    " --set chain.account_count=10000",
    "scenarios/mixed-faults-small.toml",
    "scenarios/signer-faults-small.toml",
    "scenarios/deep-fork-small.toml",
)
# A function is hot if it has this fraction of the most frequent function's hits.
MIN_HOT_FRACTION = 0.05
# A common prefix replaces longer patterns if it adds at most this much other code.
MAX_EXCESS_BYTES = 4000
MAX_EXCESS_FRACTION = 0.3
MAP_LINE = re.compile(r" *([0-9a-f]+) +[0-9a-f]+ +([0-9a-f]+) +\d+ +(\S+):\((\.text\S*)\)$")


class Section(NamedTuple):
    address: int
    byte_count: int
    file_pattern: str
    # The components of the name, without the hashes that differ between builds.
    components: tuple[str, ...]


def split_name(name: str) -> Iterator[str]:
    prefix, separator, rest = name.partition("_ZN")
    if not separator:
        # The standard library has another mangling, and C has none.
        yield from re.split(r"(?<=\._R)", re.sub(r"Cs[0-9A-Za-z]{9,11}_|\.llvm\.\d+", "*", name))
        return
    yield prefix + separator
    while (length := re.match(r"\d+", rest)) and not re.match(r"17h[0-9a-f]{16}E", rest):
        end = length.end() + int(length[0])
        yield rest[:end]
        rest = rest[end:]
    yield "17h"


def read_sections(map_file: Path) -> list[Section]:
    sections = []
    for line in map_file.read_text().splitlines():
        match = MAP_LINE.match(line)
        if match and (source := re.search(r"(\.\w+\.)\w+-cgu\.|\(\w+(-[\w-]+\.o)\)$", match[3])):
            file_pattern = f"*{source[1]}*" if source[1] else f"*{source[2]}"
            components = tuple(filter(None, split_name(match[4])))
            sections.append(Section(int(match[1], 16), int(match[2], 16), file_pattern, components))
    return sorted(section for section in sections if section.byte_count > 0)


def count_hits(
    binary: Path, sections: list[Section], scenarios: tuple[str, ...], directory: Path
) -> list[int]:
    """Returns for each section the sum over all nodes of the seconds in which it ran."""
    count_file = directory / "counts"
    # An assembly file is one section, and may start with data.
    traced = [section for section in sections if section.components != (".text",)]
    count_file.write_bytes(b"".join(struct.pack("II", section.address, 0) for section in traced))
    environment = os.environ | {
        "COUNT_FILE": str(count_file),
        "LD_PRELOAD": str(directory / "tracer.so"),
    }
    for scenario in scenarios:
        output_directory = tempfile.mkdtemp(dir=directory)
        command = [str(binary), "testnet", "run", *scenario.split()]
        command += ["--output-directory", output_directory]
        # Traced nodes are slow, so they may miss the scenario's expectations.
        subprocess.run(command, env=environment, check=False)
    hit_counts = dict(struct.iter_unpack("II", count_file.read_bytes()))
    if not any(hit_counts.values()):
        raise SystemExit(f"no function ran in the scenarios {scenarios}")
    return [hit_counts.get(section.address, 0) for section in sections]


def select_prefixes(
    sections: list[Section], selected: set[Section], depth: int
) -> Iterator[tuple[str, list[Section]]]:
    """Yields name patterns that cover `selected`, each with its matches among `sections`."""
    groups = defaultdict(list)
    for section in sections:
        groups[section.components[:depth]].append(section)
    for prefix, group in sorted(groups.items()):
        selected_bytes = sum(section.byte_count for section in group if section in selected)
        excess_bytes = sum(section.byte_count for section in group) - selected_bytes
        if selected_bytes == 0:
            continue
        if (
            len(prefix) < depth
            or excess_bytes <= MAX_EXCESS_BYTES + MAX_EXCESS_FRACTION * selected_bytes
        ):
            yield ("".join(prefix) or ".text").rstrip("*") + "*", group
        else:
            yield from select_prefixes(group, selected, depth + 1)


def format_script(sections: list[Section], tiers: dict[str, set[Section]]) -> str:
    files = defaultdict(list)
    for section in sections:
        files[section.file_pattern].append(section)
    lines = ["/* Generated by scripts/order_functions.py. */", "SECTIONS {"]
    for name, selected in tiers.items():
        lines.append(f".text.{name} : {{")
        for file_pattern, remaining in sorted(files.items()):
            if prefixes := list(select_prefixes(remaining, selected, 0)):
                lines += [f"{file_pattern}(", *(f"  {pattern}" for pattern, _ in prefixes), ")"]
                matches = {section for _, group in prefixes for section in group}
                files[file_pattern] = [section for section in remaining if section not in matches]
        lines.append("}")
    return "\n".join([*lines, "} INSERT BEFORE .text;", ""])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--prebuilt", nargs=2, type=Path, metavar=("BINARY", "LLD_MAP_FILE"), help="skips the build"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        binary, map_file = arguments.prebuilt or (Path("target/release/pawl"), directory / "map")
        if not arguments.prebuilt:
            build = f"cargo rustc --release -p pawl --bin pawl -- -C link-arg=-Wl,-Map={map_file}"
            subprocess.run(build.split(), check=True)
        tracer_source = Path(__file__).with_name("count_calls.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", tracer_source, "-o", directory / "tracer.so"],
            check=True,
        )
        sections = read_sections(map_file)
        idle_counts = count_hits(binary.resolve(), sections, (IDLE_SCENARIO,), directory)
        other_counts = count_hits(binary.resolve(), sections, OTHER_SCENARIOS, directory)
    min_hot_count = MIN_HOT_FRACTION * max(idle_counts)
    tiers = {
        "hot": {
            section
            for section, count in zip(sections, idle_counts, strict=True)
            if count >= min_hot_count
        },
        "node": {
            section
            for section, *counts in zip(sections, idle_counts, other_counts, strict=True)
            if any(counts)
        },
    }
    OUTPUT_FILE.write_text(format_script(sections, tiers))


if __name__ == "__main__":
    main()
