"""The networks and fault schedules. Times are seconds from the start of the run."""

import random
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Fault:
    """`kind` is kill, pause or partition (`nodes` against all other nodes)."""

    kind: str
    nodes: list[int]
    start_s: float
    duration_s: float
    disk: str = "same"  # or "old" or "empty"
    guard: str = "same"
    snapshot_age_s: float = 4  # how long before `start_s` an old disk or guard is copied
    breaks_quorum: bool = False
    double_spends: bool = False
    is_deep_fork: bool = False  # the isolated fork must outweigh a certified competing fork


@dataclass(frozen=True)
class Scenario:
    node_count: int
    signer_count: int
    duration_s: float
    confirmation_delay_s: int = 3
    term_length: int = 20
    blocks_per_s: int = 2
    deposits_per_s: float = 111
    last_node_hash_share: float | None = None
    faults: list[Fault] = field(default_factory=list)

    @property
    def has_partitions(self) -> bool:
        return any(fault.kind == "partition" for fault in self.faults)


def build_short_scenario(_seed: int) -> Scenario:
    faults = [
        Fault("kill", [0], 14, 3, disk="old"),
        Fault("pause", [4], 14, 4),
        Fault("partition", [5], 21, 14, double_spends=True, is_deep_fork=True),
        Fault("kill", [1], 36, 2, disk="empty", guard="empty"),
        Fault("partition", [0, 1], 42, 12, breaks_quorum=True),
        Fault("kill", list(range(6)), 57, 2),
    ]
    return Scenario(6, 4, 62, 2, 10, 5, last_node_hash_share=0.8, faults=faults)


def build_full_scenario(_seed: int) -> Scenario:
    faults = [
        Fault("kill", [0, 7], 20, 5, disk="old", snapshot_age_s=8),
        Fault("pause", [1, 8], 28, 22),
        Fault("partition", [9], 54, 30, double_spends=True, is_deep_fork=True),
        Fault("kill", [2, 7, 8], 88, 3, disk="empty"),
        Fault("kill", [3], 98, 2, guard="empty"),
        Fault("kill", [4], 110, 2, disk="old", guard="old", snapshot_age_s=8),
        Fault("partition", [0, 1, 2, 7], 120, 22, breaks_quorum=True, double_spends=True),
        *(Fault("partition", [9], 150 + 6 * i, 2.5 + i / 2, double_spends=True) for i in range(4)),
        Fault("kill", [3, 4, 5, 6], 176, 18, breaks_quorum=True),
        Fault("kill", list(range(10)), 202, 3),
        Fault("partition", [5, 8, 9], 214, 30, double_spends=True),
        Fault("kill", [6], 250, 2, disk="empty", guard="empty"),
    ]
    return Scenario(10, 7, 260, last_node_hash_share=0.75, faults=faults)


def build_crash_scenario(seed: int) -> Scenario:
    """Short kills and pauses of random subsets, in which every guard is kept."""
    generator = random.Random(seed)
    faults = []
    for start_s in range(18, 130, 7):
        nodes = sorted(generator.sample(range(8), generator.randint(1, 8)))
        kind = generator.choice(["kill", "kill", "kill", "pause"])
        loses_disk = kind == "kill" and len(nodes) <= 2
        disk = generator.choice(["old", "empty"]) if loses_disk else "same"
        duration_s = 2 if kind == "kill" else 3  # A pause must exceed the clients' timeout.
        jittered_start_s = start_s + generator.random()
        faults.append(Fault(kind, nodes, jittered_start_s, duration_s, disk, snapshot_age_s=2))
    return Scenario(8, 6, 135, 2, 5, 4, faults=faults)


def build_external_scenario(_seed: int) -> Scenario:
    """Load only, for faults that are injected from outside."""
    return Scenario(12, 8, 240)


SCENARIOS = {
    "short": build_short_scenario,
    "full": build_full_scenario,
    "crashes": build_crash_scenario,
    "external": build_external_scenario,
}
