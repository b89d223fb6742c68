"""Calculates the draws that an attacker must compare for 100 of 300 seats, by rule and table.

Usage: seat_search_cost.py SHARE, such as 0.2. Each cell is the base 2 logarithm of that number.
The attacker copies a range of honest size classes, and keeps the rest of its stake in one key.
Each class draws its fractional seats without replacement, independently of the others (rule C18).
"""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator

SEAT_COUNT = 300
UNSAFE_SEAT_COUNT = 100
MAX_ATTACKER_KEYS = 3000

# Each item is an amount, as a share of all stake, and the number of keys that have it.
Keys = list[tuple[float, int]]
# Maps an amount to the amount that the table lists, given all keys.
Rule = Callable[[Keys], Callable[[float], float]]


def sum_stake(keys: Keys) -> float:
    return sum(amount * count for amount, count in keys)


def compute_size_class(amount: float) -> int:
    units = int(amount * 2**40)
    cleared_bit_count = max(units.bit_length() - 3, 0)
    return units >> cleared_bit_count << cleared_bit_count


def compute_win_distribution(
    honest_count: int, attacker_count: int, quota: float
) -> dict[int, float]:
    """Returns the distribution of the fractional seats that the attacker wins in one class."""
    key_count = honest_count + attacker_count
    distribution: dict[int, float] = defaultdict(float)
    for rounded_quota, weight in (
        (int(quota), 1 - quota % 1),
        (int(quota) + 1, quota % 1),
    ):
        seats = min(rounded_quota, key_count)
        for wins in range(max(0, seats - honest_count), min(attacker_count, seats) + 1):
            outcomes = math.comb(attacker_count, wins) * math.comb(honest_count, seats - wins)
            distribution[wins] += weight * (outcomes / math.comb(key_count, seats))
    return distribution


def compute_search_bits(honest: Keys, attacker: Keys) -> float:
    total = sum_stake(honest + attacker)
    key_counts: dict[tuple[int, int], list[int]] = defaultdict(lambda: [0, 0])
    quotas: dict[tuple[int, int], float] = defaultdict(float)
    certain_seats = 0
    for is_attacker, keys in enumerate((honest, attacker)):
        for amount, count in keys:
            if amount > 0:
                quota = amount * SEAT_COUNT / total
                group = (compute_size_class(amount), int(quota))
                key_counts[group][is_attacker] += count
                quotas[group] += count * (quota % 1)
                certain_seats += is_attacker * count * int(quota)
    distribution = {min(certain_seats, UNSAFE_SEAT_COUNT): 1.0}
    for group, (honest_count, attacker_count) in key_counts.items():
        combined: dict[int, float] = defaultdict(float)
        for wins, weight in compute_win_distribution(
            honest_count, attacker_count, quotas[group]
        ).items():
            for seats, probability in distribution.items():
                combined[min(UNSAFE_SEAT_COUNT, seats + wins)] += probability * weight
        distribution = combined
    probability = distribution.get(UNSAFE_SEAT_COUNT, 0.0)
    return max(0.0, -math.log2(probability)) if probability > 0 else math.inf


def group_keys(weights: list[float], share: float) -> Keys:
    classes = defaultdict(list)
    for weight in weights:
        classes[compute_size_class(weight / sum(weights))].append(weight / sum(weights) * share)
    return sorted((sum(amounts) / len(amounts), len(amounts)) for amounts in classes.values())


def list_honest_weights() -> Iterator[tuple[str, list[float]]]:
    for count in (300, 480, 800):
        yield f"{count} equal", [1.0] * count
    for count in (100, 1000):
        yield f"{count} Zipf", [1 / rank for rank in range(1, count + 1)]
    for factor in (2, 10):
        weights = [1.0] * 240
        while sum(weights) < 240 * factor:
            weights.append(sum(weights) / 240)
        yield f"Grown {factor}-fold", weights


def list_attacks(honest: Keys, share: float) -> Iterator[Keys]:
    yield [(share, 1)]
    small_keys = [item for item in honest if item[0] * SEAT_COUNT <= 4]
    for start in range(len(small_keys)):
        for end in range(start + 1, len(small_keys) + 1):
            scale = share / sum_stake(small_keys[start:end])
            keys = [(amount, int(count * scale)) for amount, count in small_keys[start:end]]
            if sum(count for _, count in keys) <= MAX_ATTACKER_KEYS:
                yield [*keys, (share - sum_stake(keys), 1)]


def create_omission(min_seats: float, max_share: float) -> Rule:
    """Omits the smallest keys below `min_seats`, while they hold at most `max_share`."""

    def select_keys(keys: Keys) -> Callable[[float], float]:
        omitted_share = max_omitted_amount = 0.0
        for amount, count in sorted(keys):
            omitted_share += amount * count
            if amount * SEAT_COUNT >= min_seats or omitted_share > max_share:
                break
            max_omitted_amount = amount
        return lambda amount: amount * (amount > max_omitted_amount)

    return select_keys


RULES: dict[str, Rule] = {
    "As specified": lambda _: lambda amount: amount,
    "Omit below 1 seat": create_omission(1, math.inf),
    "Omit below 2/3": create_omission(2 / 3, math.inf),
    "The same, up to 10%": create_omission(2 / 3, 0.1),
    "Discount below 1/2": lambda _: lambda amount: amount * min(1, 2 * amount * SEAT_COUNT),
}


def evaluate_attack(rule: Rule, honest: Keys, attacker: Keys) -> float:
    get_listed_amount = rule(honest + attacker)
    listed = [
        [(get_listed_amount(amount), count) for amount, count in keys]
        for keys in (honest, attacker)
    ]
    return compute_search_bits(*listed) if sum_stake(listed[1]) > 0 else math.inf


def main() -> None:
    share = float(sys.argv[1])
    print("| Honest keys", *RULES, "Honest stake below 1 seat |", sep=" | ")
    for name, weights in list_honest_weights():
        honest = group_keys(weights, 1 - share)
        cells = (
            min(evaluate_attack(rule, honest, it) for it in list_attacks(honest, share))
            for rule in RULES.values()
        )
        small_share = sum_stake([it for it in honest if it[0] * SEAT_COUNT < 1]) / (1 - share)
        print(
            f"| {name}",
            *(f"{bits:.0f}" for bits in cells),
            f"{small_share:.0%} |",
            sep=" | ",
            flush=True,
        )


if __name__ == "__main__":
    main()
