"""Loads regtest litecoind processes, and prints the figure last. Needs Linux and litecoind.

python3 -m scripts.litecoin_load throughput --topology direct
python3 -m scripts.litecoin_load propagation --topology pawl
python3 -m scripts.litecoin_load sites
"""

import argparse
import contextlib
import random
import re
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .network import Network
from .pairs import measure_propagation, measure_throughput
from .sites import measure_sites


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    for name, measure, defaults in [
        ("throughput", measure_throughput, {"rate": 3000, "duration": 48, "grace": 30}),
        (
            "propagation",
            measure_propagation,
            {"mempool-size": 55_000, "block-count": 8, "block-interval": 10, "grace": 150},
        ),
        (
            "sites",
            measure_sites,
            {"site-count": 10, "mempool-mb": 300, "duration": 300, "block-interval": 20}
            | {"grace": 150, "delay": 30},
        ),
    ]:
        command = commands.add_parser(name, help=measure.__doc__, epilog="Times are in seconds.")
        command.set_defaults(measure=measure, site_count=2)
        command.add_argument("--binary", type=Path, default=Path("target/release/pawl"))
        if measure is not measure_sites:
            command.add_argument("--topology", choices=["direct", "pawl"], default="pawl")
        for option, default in ({"base-port": 17000, "delay": 5, "seed": 1} | defaults).items():
            command.add_argument(
                f"--{option}", type=int, default=default, help=f"default: {default}"
            )
    return parser.parse_args()


def print_warnings() -> None:
    for path in sorted(Path().glob("pawl-*.log")):
        warnings = re.findall(r"(?:WARN|ERROR)\S* +(.{0,60})", path.read_text())
        for text, count in Counter(warnings).most_common(3):
            print(f"{path}: {count} x {text}")


def main() -> None:
    options = parse_options()
    binary = options.binary.absolute()
    init_options = f"--confirmation-delay {options.delay}s --inclusion-grace {options.grace}s"
    random.seed(options.seed)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("interrupted"))
    with (
        tempfile.TemporaryDirectory(prefix="pawl-load-") as directory,
        contextlib.chdir(directory),
        Network(binary, options.base_port, options.site_count, init_options) as network,
    ):
        try:
            result = options.measure(network, options)
        finally:
            print_warnings()
    print(result)


main()
