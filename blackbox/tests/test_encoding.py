import json
from pathlib import Path

import pytest

from ..checks.certificates import draw_seats, list_seat_keys
from ..encoding import compute_merkle_root, fold_path, hash_checkpoint, hash_pair
from ..wallet import multiply_base

LEAVES = ["0x" + f"{index:02x}" * 32 for index in range(3)]


def load_vectors(name):
    """Return the JSON values of a file in vectors/, with the elements of its arrays."""
    lines = (Path(__file__).parents[2] / "vectors" / name).read_text().splitlines()
    return [
        item
        for value in map(json.loads, lines)
        for item in (value if isinstance(value, list) else [value])
    ]


def test_draw_matches_the_vector():
    [committee] = load_vectors("committees/v3-term-0.json")
    [table] = load_vectors("valid/v3-genesis-draw.json")
    expected = list_seat_keys(committee)
    assert draw_seats(committee["seed"], 0, len(expected), table["entries"]) == expected


def test_checkpoint_with_every_optional_field_matches_the_vector():
    [certificate] = load_vectors("valid/v3-optional-fields.json")
    assert hash_checkpoint(certificate["checkpoint"]) == certificate["checkpoint_hash"]


def test_base_point_has_its_standard_encoding():
    assert multiply_base(1).hex() == "58" + "66" * 31


def test_unpaired_leaf_is_not_duplicated():
    pair = hash_pair(LEAVES[0], LEAVES[1])
    expected = hash_pair(pair, LEAVES[2])
    assert compute_merkle_root(LEAVES) == fold_path(LEAVES[2], 2, 3, [pair]) == expected


@pytest.mark.parametrize(("index", "path"), [(3, LEAVES[:1]), (2, []), (2, LEAVES[:2])])
def test_path_that_does_not_fit_is_rejected(index, path):
    assert fold_path(LEAVES[2], index, 3, path) is None
