"""Encodings and hashes, written from the F rules of docs/protocol.md."""

import hashlib
import struct
from collections import defaultdict
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]

PROTOCOL_VERSION = 5
STAKE_UPDATE_KINDS = {"exclude": b"\0", "resume": b"\1"}
ZERO_SIGNATURE = "0x" + "00" * 96


def decode_hex(text: str) -> bytes:
    return bytes.fromhex(text.removeprefix("0x"))


def encode_bytes(value: bytes) -> bytes:
    return struct.pack("<I", len(value)) + value


def encode_vector(elements: list[bytes]) -> bytes:
    return struct.pack("<I", len(elements)) + b"".join(elements)


def encode_fields(value: Json, layout: str) -> bytes:
    """Encode the fields in `layout`: `name` is hexadecimal, `name:Q` has that struct format."""
    parts = []
    for field in layout.split():
        name, _, code = field.partition(":")
        parts.append(struct.pack("<" + code, int(value[name])) if code else decode_hex(value[name]))
    return b"".join(parts)


def compute_hash(domain: str, payload: bytes) -> str:
    """Rule F2."""
    return "0x" + hashlib.sha256(encode_bytes(domain.encode()) + payload).hexdigest()


def encode_option(value: Any, encode_value: Callable[[Any], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode_value(value)


def encode_parameters(parameters: Json, version: int) -> bytes:
    """Rule L1, from version 3. JSON omits the fields of `defense` and `is_test_network` if zero."""
    defense_layout = (
        "lateness_percent:I lateness_block_count:I min_block_count:I late_delay_count:I "
        "initial_window_heights:I max_window_heights:I"
    )
    return (
        encode_fields(
            parameters,
            "difficulty:Q confirmation_delay_ms:Q inclusion_grace_ms:Q max_epoch_blocks:I "
            "seat_count:I cohort_count:I term_length:Q evidence_terms:Q minimum_stake:Q revision:I",
        )
        + encode_fields(
            parameters["limits"],
            "max_block_transaction_bytes:I max_epoch_transactions:I max_checkpoint_transactions:I",
        )
        + encode_fields(defaultdict(int, parameters["defense"]), defense_layout)
        + encode_fields(
            parameters["stake"], "lock_time_ms:Q trusting_period_ms:Q max_suspended_percent:I"
        )
        + encode_fields(
            defaultdict(int, parameters),
            "block_interval_ms:Q defense_window_ms:Q reference_depth:I is_test_network:?"
            + (" min_confirmation_count:H tolerated_reorg_count:H" if version >= 5 else ""),
        )
    )


def encode_record_extension(record: Json) -> bytes:
    """Encode the fields that version 2 adds to a record. JSON omits those that are zero."""
    version: int = record["version"]
    record = {"time_ms": 0, "accumulator_root": "00" * 32, "accumulator_size": 0} | record
    return (
        encode_fields(record, "time_ms:Q")
        + encode_option(record.get("parameters"), lambda it: encode_parameters(it, version))
        + encode_fields(record, "accumulator_root accumulator_size:Q")
    )


def encode_checkpoint_extension(checkpoint: Json) -> bytes:
    """Encode the fields that versions 2 and 3 add to a checkpoint."""
    return (
        encode_fields({"time_ms": 0} | checkpoint, "time_ms:Q")
        + encode_option(
            checkpoint.get("defense"), lambda it: encode_fields(it, "first_height:Q last_height:Q")
        )
        + encode_option(
            checkpoint.get("announcement"),
            lambda it: (
                encode_fields(it, "version:H")
                + encode_parameters(it["parameters"], checkpoint["version"])
            ),
        )
        + encode_option(checkpoint.get("state_root"), lambda it: encode_fields(it, "height:Q root"))
        + encode_fields({"defense_end_ms": 0} | checkpoint, "defense_end_ms:Q")
        + encode_vector(
            [
                decode_hex(update["public_key"]) + STAKE_UPDATE_KINDS[update["kind"]]
                for update in checkpoint.get("stake_updates", [])
            ]
        )
    )


def hash_committee(record: Json) -> str:
    """Rule F6."""
    return compute_hash(
        "pawl/committee",
        encode_fields(record, "version:H chain_id term:Q first_height:Q last_height:Q")
        + encode_vector([encode_fields(item, "public_key seats:I") for item in record["members"]])
        + encode_vector([struct.pack("<H", index) for index in record["seat_holders"]])
        + encode_fields(record, "cohort_size:I seed stake_table_hash")
        + (encode_record_extension(record) if record["version"] > 1 else b""),
    )


def encode_participation(participation: Json) -> bytes:
    bitmap = sum(1 << index for index in participation["signers"])
    return (
        encode_fields(participation, "height:Q")
        + encode_bytes(bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little"))
        + decode_hex(participation["signature"])
    )


def hash_checkpoint(checkpoint: Json) -> str:
    """Rule F7."""
    return compute_hash(
        "pawl/checkpoint",
        encode_fields(
            checkpoint,
            "version:H chain_id height:Q parent_hash pivot_hash pivot_height:Q block_count:I "
            "receipt_count:I receipts_root committee_hash next_committee_hash round:I "
            "vrf_proof seed",
        )
        + encode_option(checkpoint["participation"], encode_participation)
        + encode_option(checkpoint["required_block"], decode_hex)
        + (encode_checkpoint_extension(checkpoint) if checkpoint["version"] > 1 else b""),
    )


def build_genesis_checkpoint(committee: Json) -> Json:
    """Rule F7: checkpoint 0 follows from the record of term 0."""
    return (
        dict.fromkeys(["height", "pivot_height", "block_count", "receipt_count", "round"], 0)
        | dict.fromkeys(["chain_id", "pivot_hash", "seed"], committee["chain_id"])
        | dict.fromkeys(["parent_hash", "receipts_root"], "0x" + "00" * 32)
        | dict.fromkeys(["committee_hash", "next_committee_hash"], hash_committee(committee))
        | dict.fromkeys(["participation", "required_block"])
        | {"version": 1, "vrf_proof": ZERO_SIGNATURE}
    )


def hash_header(header: Json) -> str:
    """Rule F14."""
    return compute_hash(
        "pawl/header",
        encode_fields(header, "version:H parent_hash height:Q")
        + encode_vector([decode_hex(reference) for reference in header["references"]])
        + encode_fields(header, "transactions_root miner_tag:I timestamp_ms:Q nonce:Q"),
    )


def hash_receipt(receipt: Json) -> str:
    """Rule F11."""
    return compute_hash(
        "pawl/receipt",
        encode_fields(receipt, "transaction_hash sender recipient amount:Q")
        + encode_bytes(receipt["memo"].encode()),
    )


def hash_stake_table(entries: list[Json]) -> str:
    """Rule F17."""
    encoded = [encode_fields(entry, "public_key amount:Q") for entry in entries]
    return compute_hash("pawl/stake-table", encode_vector(encoded))


def hash_pair(left: str, right: str) -> str:
    return compute_hash("pawl/node", decode_hex(left) + decode_hex(right))


def compute_merkle_root(level: list[str]) -> str:
    """Rule F5."""
    while len(level) > 1:
        unpaired = level[-1:] if len(level) % 2 else []
        level = [*map(hash_pair, level[::2], level[1::2]), *unpaired]
    return level[0] if level else "0x" + "00" * 32


def fold_path(node: str, index: int, count: int, path: list[str]) -> str | None:
    """Rule F5. Return the root, or None if `index` or the length of `path` does not fit `count`."""
    if index >= count:
        return None
    siblings = list(path)
    while count > 1:
        if index % 2 or index + 1 < count:
            if not siblings:
                return None
            sibling = siblings.pop(0)
            node = hash_pair(sibling, node) if index % 2 else hash_pair(node, sibling)
        index, count = index // 2, (count + 1) // 2
    return None if siblings else node
