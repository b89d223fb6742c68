#!/usr/bin/env python3
"""Print what rule C20 allows an attacker, and how often it yields a seed.

Each height's first proposer is modelled as an independent sample of the seats.
"""

import argparse
import math

ROUND_0_SCORE = 2
LATER_ROUND_PENALTY = 3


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
    height_count = min(parser.parse_args().term_length // 2, 300)
    target = min(height_count, 64)
    for seat_count in (60, 70, 80, 90, 99):
        known, total = count_candidates(height_count, target, seat_count / 300)
        probability = compute_seed_probability(height_count, target, 1 - seat_count / 300)
        print(
            f"{seat_count} seats: {total:.0f} candidates, 2^{math.log2(known):.0f} known early; "
            f"if they are down, a seed in {probability:.1%} of the terms"
        )


if __name__ == "__main__":
    main()
