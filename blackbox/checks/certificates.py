"""P2 and P4: certificates, committees and signers."""

import functools
import itertools
import struct
from collections import Counter
from collections.abc import Iterator

from blspy import G1Element, G2Element, PopSchemeMPL

from ..encoding import (
    PROTOCOL_VERSION,
    ZERO_SIGNATURE,
    Json,
    compute_hash,
    decode_hex,
    hash_checkpoint,
    hash_committee,
    hash_stake_table,
)
from .record import Record, describe_call

VRF_HEIGHT_COUNT = 300  # C4
MAX_TARGET_SCORE = 64  # C20


@functools.cache
def verify_aggregate(keys: tuple[str, ...], message: str, signature: str) -> bool:
    try:
        points = [G1Element.from_bytes(decode_hex(key)) for key in keys]
        aggregate = G2Element.from_bytes(decode_hex(signature))
    except ValueError:
        return False
    is_valid = PopSchemeMPL.fast_aggregate_verify(points, decode_hex(message), aggregate)
    return bool(is_valid and aggregate != G2Element())


def check_checkpoint_hashes(record: Record) -> Iterator[str]:
    for call, certificate in record.certificates:
        if hash_checkpoint(certificate["checkpoint"]) != certificate["checkpoint_hash"]:
            yield f"checkpoint_hash is not the checkpoint's hash: {describe_call(call)}"


def check_certificate_weight(record: Record) -> Iterator[str]:
    for call, certificate in record.certificates:
        members = record.get_committee(certificate["checkpoint"]["height"])["members"]
        signers = certificate["signers"]
        seats = sum(member["seats"] for index, member in enumerate(members) if index in signers)
        if 3 * seats <= 2 * record.run["parameters"]["seat_count"]:
            yield f"signers hold {seats} seats: {describe_call(call)}"
        if signers != sorted(set(signers) & set(range(len(members)))):
            yield f"signers {signers} are not sorted member indexes: {describe_call(call)}"


def check_signatures(record: Record) -> Iterator[str]:
    def is_signed(aggregate: Json, height: int, message: str) -> bool:
        members = record.get_committee(height)["members"]
        keys = tuple(members[index]["public_key"] for index in aggregate["signers"])
        return verify_aggregate(keys, message, aggregate["signature"])

    for call, item in record.certificates:
        if not is_signed(item, item["checkpoint"]["height"], item["checkpoint_hash"]):
            yield f"invalid aggregate signature: {describe_call(call)}"
    for height, checkpoint in record.checkpoints.items():
        if aggregate := checkpoint["participation"]:
            signed_height = aggregate["height"]
            if not is_signed(aggregate, signed_height, record.checkpoints[signed_height]["hash"]):
                yield f"checkpoint {height} has an invalid participation signature"


def check_parent_links(record: Record) -> Iterator[str]:
    for parent, child in itertools.pairwise(record.checkpoints.values()):
        seed_input = decode_hex(parent["seed"]) + decode_hex(child["vrf_proof"])
        expected = {
            "version": PROTOCOL_VERSION,
            "chain_id": parent["chain_id"],
            "height": parent["height"] + 1,
            "parent_hash": parent["hash"],
            "committee_hash": parent["next_committee_hash"],
            "seed": compute_hash("pawl/seed", seed_input),
        }
        for field, value in expected.items():
            if child[field] != value:
                yield f"checkpoint {child['height']} has {field} {child[field]}, expected {value}"


def check_unique_checkpoints(record: Record) -> Iterator[str]:
    for call, certificate in record.certificates:
        height = certificate["checkpoint"]["height"]
        if certificate["checkpoint_hash"] != record.checkpoints[height]["hash"]:
            yield f"a second checkpoint at height {height}: {describe_call(call)}"
    for call, status in record.iter_results("getStatus"):
        if status["finality"] == "conflict":
            yield f"finality is conflict: {describe_call(call)}"


def get_size_class(amount: int) -> int:
    """Rule C18."""
    cleared_bit_count = max(amount.bit_length() - 3, 0)
    return amount >> cleared_bit_count << cleared_bit_count


def draw_seats(seed: str, term: int, seat_count: int, entries: list[Json]) -> list[str]:
    """Rules C5 and C18. Return the public key that wins each seat."""
    prefix = decode_hex(seed) + struct.pack("<Q", term)
    entries = sorted(
        entries,
        key=lambda it: (
            compute_hash(
                "pawl/class", prefix + struct.pack("<Q", get_size_class(int(it["amount"])))
            ),
            compute_hash("pawl/order", prefix + decode_hex(it["public_key"])),
        ),
    )
    running_sums = list(itertools.accumulate(int(entry["amount"]) for entry in entries))
    total, maximum = running_sums[-1], 2**128 - 1
    for attempt in itertools.count():
        number = int(compute_hash("pawl/seat", prefix + struct.pack("<II", 0, attempt))[2:34], 16)
        if number < maximum - maximum % total:
            break
    return [
        entries[sum(seat_count * value <= point for value in running_sums)]["public_key"]
        for point in range(number % total, seat_count * total, total)
    ]


def list_seat_keys(committee: Json) -> list[str]:
    return [committee["members"][index]["public_key"] for index in committee["seat_holders"]]


def compute_score(record: Record, seed_height: int) -> tuple[range, str | None]:
    """Rules C4 and C20. Return the heights with a proof, and the seed of a complete score."""
    half_length = record.run["parameters"]["term_length"] // 2
    first_height = seed_height - min(VRF_HEIGHT_COUNT, half_length) + 1
    score, proof_hash = 0, bytes(32)
    for height in range(first_height, seed_height):
        checkpoint = record.checkpoints.get(height)
        if checkpoint and checkpoint["round"] == 0:
            seed = compute_hash("pawl/seed-proof", proof_hash + decode_hex(checkpoint["vrf_proof"]))
            score, proof_hash = score + 2, decode_hex(seed)
            if score >= min(MAX_TARGET_SCORE, half_length):
                return range(first_height, height + 1), seed
        else:
            score, proof_hash = (score - 3, proof_hash) if score > 3 else (0, bytes(32))
    return range(first_height, seed_height + 1), None


def compute_draw_seed(record: Record, term: int) -> str:
    """Rules C2 and C20."""
    length = record.run["parameters"]["term_length"]
    seed_height = (term - 1) * length + length // 2 if term else 0
    checkpoint = record.checkpoints[seed_height]
    if term == 0 or length < 4:
        return str(checkpoint["seed"])
    return compute_score(record, seed_height)[1] or compute_hash(
        "pawl/group-seed", decode_hex(checkpoint["participation"]["signature"])
    )


def check_committees(record: Record) -> Iterator[str]:
    parameters = record.run["parameters"]
    length, seat_count = parameters["term_length"], parameters["seat_count"]
    tables = {
        call["params"]["term"]: table["entries"]
        for call, table in record.iter_results("getStakeTable")
    }
    hashes = {term: hash_committee(committee) for term, committee in record.committees.items()}
    for height, checkpoint in record.checkpoints.items():
        if height and checkpoint["committee_hash"] != hashes[(height - 1) // length]:
            yield f"checkpoint {height} does not name the committee record of its term"
        seed_height = (height - 1) // length * length + length // 2
        needs_proof = height > 0 and height in compute_score(record, seed_height)[0]
        if (checkpoint["vrf_proof"] != ZERO_SIGNATURE) != needs_proof:
            yield f"checkpoint {height} {'lacks a' if needs_proof else 'has a needless'} vrf_proof"
    for term, committee in record.committees.items():
        keys = list_seat_keys(committee)
        members = [(member["public_key"], member["seats"]) for member in committee["members"]]
        if len(keys) != seat_count or members != sorted(Counter(keys).items()):
            yield f"term {term}: members do not match {seat_count} seat_holders"
        heights = committee["first_height"], committee["last_height"]
        if heights != (term * length + 1, (term + 1) * length):
            yield f"term {term} covers the heights {heights}"
        if hash_stake_table(tables[term]) != committee["stake_table_hash"]:
            yield f"term {term}: the stake table does not have stake_table_hash"
        if keys != draw_seats(compute_draw_seed(record, term), term, seat_count, tables[term]):
            yield f"term {term}: seat_holders do not follow from the draw"


def check_signing_history(record: Record) -> Iterator[str]:
    """A signer that keeps its guard never forgets a height that it has signed."""
    signed_heights: dict[tuple[int, int], int] = {}
    recovering_guards: set[tuple[int, int]] = set()
    recovered_guards: set[tuple[int, int]] = set()
    for call, status in record.iter_results("getStatus"):
        if signer := status["signer"]:
            key = call["node"], record.get_disk_generation(call, "guard")
            if signer["state"] == "recovering":
                # Rules G7 and G8: the signer has no usable guard, so it has no signed height.
                if not key[1] or key in recovered_guards:
                    yield f"the signer recovers although its guard was kept: {describe_call(call)}"
                recovering_guards.add(key)
                continue
            # One replacement of the guard explains one recovery.
            if key in recovering_guards and signer["state"] != "starting":
                recovered_guards.add(key)
            height, previous = signer["last_signed_height"] or 0, signed_heights.get(key, 0)
            if height < previous:
                yield f"last_signed_height fell from {previous} to {height}: {describe_call(call)}"
            if signer["state"] == "failed":
                yield f"the signer failed: {describe_call(call)}"
            signed_heights[key] = height
