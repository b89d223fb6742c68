"""Signed P2WPKH transactions, and blocks. The key and the nonce are 1, so signing is cheap."""

import hashlib
import random
import struct
from collections import deque
from typing import Any, NamedTuple

CURVE_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
GENERATOR_X = 0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798
PUBLIC_KEY = b"\x02" + GENERATOR_X.to_bytes(32, "big")
KEY_HASH = bytes.fromhex("751e76e8199196d454941c45d1b3a323f1433bd6")
OWN_SCRIPT = b"\x00\x14" + KEY_HASH
SCRIPT_CODE = b"\x19\x76\xa9\x14" + KEY_HASH + b"\x88\xac"
SEQUENCE = b"\xfd\xff\xff\xff"
VERSION = b"\x02\0\0\0"
LOCK_TIME = bytes(4)
PAYMENT_AMOUNT = 10


class Coin(NamedTuple):
    transaction_hash: bytes
    output_index: int
    amount: int


class Transaction(NamedTuple):
    txid: str
    hex: str
    coins: list[Coin]


def hash_twice(data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def encode_count(count: int) -> bytes:
    return bytes([count]) if count < 253 else b"\xfd" + struct.pack("<H", count)


def encode_output(amount: int, script: bytes) -> bytes:
    return struct.pack("<qB", amount, len(script)) + script


def sign_transaction(
    coin: Coin, own_count: int, foreign_count: int, fee_rate: float
) -> Transaction:
    """Spend `coin` to `own_count` equal outputs and to `foreign_count` random addresses."""
    fee = int((81 + 31 * (own_count + foreign_count)) * fee_rate)
    share = (coin.amount - fee - PAYMENT_AMOUNT * foreign_count) // own_count
    outputs = encode_output(share, OWN_SCRIPT) * own_count + b"".join(
        encode_output(PAYMENT_AMOUNT, b"\x00\x14" + random.randbytes(20))
        for _ in range(foreign_count)
    )
    outpoint = coin.transaction_hash + struct.pack("<I", coin.output_index)
    preimage = VERSION + hash_twice(outpoint) + hash_twice(SEQUENCE) + outpoint + SCRIPT_CODE
    preimage += struct.pack("<q", coin.amount) + SEQUENCE + hash_twice(outputs) + LOCK_TIME
    scalar = (int.from_bytes(hash_twice(preimage + b"\x01\0\0\0")) + GENERATOR_X) % CURVE_ORDER
    scalar = min(scalar, CURVE_ORDER - scalar)
    encoded = scalar.to_bytes(scalar.bit_length() // 8 + 1)
    signature = b"\x02\x20" + PUBLIC_KEY[1:] + bytes([2, len(encoded)]) + encoded
    witness = bytes([2, len(signature) + 3, 0x30, len(signature)]) + signature
    witness += b"\x01\x21" + PUBLIC_KEY
    body = b"\x01" + outpoint + b"\0" + SEQUENCE + encode_count(own_count + foreign_count) + outputs
    own_hash = hash_twice(VERSION + body + LOCK_TIME)
    return Transaction(
        own_hash[::-1].hex(),
        (VERSION + b"\0\x01" + body + witness + LOCK_TIME).hex(),
        [Coin(own_hash, index, share) for index in range(own_count)],
    )


def sign_payments(coins: deque[Coin], count: int, min_fee_rate: float = 1) -> list[Transaction]:
    """Each payment spends the oldest of `coins`, and appends its change.

    Nine of ten have 2 outputs and the tenth has 20, so a full block has about 5,000.
    """
    payments = []
    for index in range(count):
        fee_rate = min_fee_rate * (1 + random.random())
        payments.append(
            sign_transaction(coins.popleft(), 1, 19 if index % 10 == 9 else 1, fee_rate)
        )
        coins.extend(payments[-1].coins)
    return payments


def compute_merkle_root(hashes: list[bytes]) -> bytes:
    while len(hashes) > 1:
        hashes = hashes + hashes[-1:] * (len(hashes) % 2)
        hashes = [hash_twice(hashes[it] + hashes[it + 1]) for it in range(0, len(hashes), 2)]
    return hashes[0]


def build_block(template: dict[str, Any]) -> tuple[str, str]:
    """Return the hash and the hexadecimal bytes of a block for a regtest `template`."""
    entries = template["transactions"]
    txids, wtxids = ([bytes.fromhex(it[key])[::-1] for it in entries] for key in ("txid", "hash"))
    commitment = hash_twice(compute_merkle_root([bytes(32), *wtxids]) + bytes(32))
    script = b"\x02" + struct.pack("<H", template["height"]) + b"\x08" + random.randbytes(8)
    script += bytes.fromhex(template["coinbaseaux"].get("flags", ""))
    body = b"\x01" + bytes(32) + b"\xff" * 4 + bytes([len(script)]) + script + b"\xff" * 4 + b"\x02"
    body += encode_output(template["coinbasevalue"], OWN_SCRIPT)
    body += encode_output(0, b"\x6a\x24\xaa\x21\xa9\xed" + commitment)
    coinbase = VERSION + b"\0\x01" + body + b"\x01\x20" + bytes(32) + LOCK_TIME
    prefix = struct.pack("<I", template["version"])
    prefix += bytes.fromhex(template["previousblockhash"])[::-1]
    prefix += compute_merkle_root([hash_twice(VERSION + body + LOCK_TIME), *txids])
    for nonce in range(1000):
        header = prefix + struct.pack("<III", template["curtime"], int(template["bits"], 16), nonce)
        work_hash = hashlib.scrypt(header, salt=header, n=1024, r=1, p=1, dklen=32)
        if int.from_bytes(work_hash, "little") <= int(template["target"], 16):
            break
    parts = [(header + encode_count(len(txids) + 1) + coinbase).hex()]
    parts += [it["data"] for it in entries]
    parts += ["01", template["mweb"]] if "mweb" in template else []
    return hash_twice(header)[::-1].hex(), "".join(parts)
