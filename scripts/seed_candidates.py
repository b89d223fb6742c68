#!/usr/bin/env python3
"""Print what rule C20 allows an attacker, and how often its score and its groups yield a seed.

Each height's first proposer is modelled as an independent sample of the seats.
"""

import argparse
import math

ROUND_0_SCORE = 2
LATER_ROUND_PENALTY = 3
GROUP_SAMPLE_COUNT = 14
GROUPS_PER_ROUND = 256


def compute_seed_probability(height_count: int, target: int, timely_share: float) -> float:
    """Return the probability that the score reaches `target` within `height_count` heights."""
    values = [0.0] * target + [1.0] * ROUND_0_SCORE
    for _ in range(height_count):
        values[:target] = [
            timely_share * values[score + ROUND_0_SCORE]
            + (1 - timely_share) * values[max(score - LATER_ROUND_PENALTY, 0)]
            for score in range(target)
        ]
    return values[0]


def count_candidates(height_count: int, target: int, share: float) -> tuple[float, float]:
    """Return the expected seeds that `share` of the seats knows in advance, and bound all it sees.

    `known` counts the seeds that follow from a score by the attacker's own proofs. `revealed`
    counts those that later honest proofs add, if the attacker decides each height's round.
    """
    known = [0.0] * target + [1.0] * ROUND_0_SCORE
    early_count = 0.0
    revealed = [0.0] * (target + ROUND_0_SCORE)
    for _ in range(height_count):
        moves = [
            (score + ROUND_0_SCORE, max(score - LATER_ROUND_PENALTY, 0)) for score in range(target)
        ]
        revealed[:target] = [
            (1 - share) * known[timely] + max(revealed[timely], revealed[late])
            for timely, late in moves
        ]
        # A return to score 0 discards the earlier proofs, so those paths share their seeds.
        early_count += share * known[ROUND_0_SCORE]
        known[1:target] = [share * known[timely] + known[late] for timely, late in moves[1:]]
    return early_count, early_count + revealed[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("term_length", type=int)
    half_length = parser.parse_args().term_length // 2
    height_count, target = min(half_length, 300) - 1, min(half_length, 64)
    for seat_count in (60, 70, 80, 90, 99):
        known, total = count_candidates(height_count, target, seat_count / 300)
        probability = compute_seed_probability(height_count, target, 1 - seat_count / 300)
        own_groups = GROUPS_PER_ROUND * (seat_count / 300) ** GROUP_SAMPLE_COUNT
        no_group = (1 - (1 - seat_count / 300) ** GROUP_SAMPLE_COUNT) ** GROUPS_PER_ROUND
        print(
            f"{seat_count} seats: the score has {total:.0f} candidates, "
            f"2^{math.log2(known):.0f} known early; a round has {GROUPS_PER_ROUND} groups, "
            f"2^{math.log2(own_groups):.0f} known early. If these seats are down, "
            f"{probability:.1%} of the scores are complete, and {1 - no_group:.0%} of the rounds "
            "have a group."
        )


if __name__ == "__main__":
    main()
