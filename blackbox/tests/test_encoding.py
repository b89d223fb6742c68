import pytest

from ..checks.certificates import draw_seats
from ..encoding import compute_merkle_root, fold_path, hash_pair
from ..wallet import multiply_base

LEAVES = ["0x" + f"{index:02x}" * 32 for index in range(3)]


def test_draw_matches_the_example_of_rule_c5():
    keys = [f"{index:02}" * 48 for index in range(4)]
    entries = [
        {"public_key": keys[index], "amount": it} for index, it in enumerate([10, 0, 20, 70])
    ]
    assert draw_seats("09" * 32, 3, 6, entries) == [keys[3]] * 4 + [keys[2]] * 2


def test_base_point_has_its_standard_encoding():
    assert multiply_base(1).hex() == "58" + "66" * 31


def test_unpaired_leaf_is_not_duplicated():
    pair = hash_pair(LEAVES[0], LEAVES[1])
    expected = hash_pair(pair, LEAVES[2])
    assert compute_merkle_root(LEAVES) == fold_path(LEAVES[2], 2, 3, [pair]) == expected


@pytest.mark.parametrize(("index", "path"), [(3, LEAVES[:1]), (2, []), (2, LEAVES[:2])])
def test_path_that_does_not_fit_is_rejected(index, path):
    assert fold_path(LEAVES[2], index, 3, path) is None
