"""Signs transfers (rule L3). The Ed25519 code is not constant-time and is for test keys only."""

import functools
import hashlib

from .encoding import Json, compute_hash, decode_hex, encode_bytes, encode_fields

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_Y = 4 * pow(5, -1, PRIME) % PRIME
Point = tuple[int, int, int, int]
IDENTITY: Point = (0, 1, 1, 0)


def add_points(left: Point, right: Point) -> Point:
    """Add in extended coordinates, with the variable names of RFC 8032, section 5.1.4."""
    a = (left[1] - left[0]) * (right[1] - right[0]) % PRIME
    b = (left[1] + left[0]) * (right[1] + right[0]) % PRIME
    c = 2 * CURVE_D * left[3] * right[3] % PRIME
    d = 2 * left[2] * right[2] % PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


@functools.cache
def build_base_table() -> list[list[Point]]:
    """Return the table whose entry [i][j] is the base point times j * 256**i."""
    table = []
    point: Point = (BASE_X, BASE_Y, 1, BASE_X * BASE_Y % PRIME)
    for _ in range(32):
        row = [IDENTITY]
        for _ in range(256):
            row.append(add_points(row[-1], point))
        point = row.pop()
        table.append(row)
    return table


def multiply_base(scalar: int) -> bytes:
    """Return the compressed product of `scalar` and the base point."""
    point = IDENTITY
    for row, digit in zip(build_base_table(), scalar.to_bytes(32, "little"), strict=True):
        point = add_points(point, row[digit])
    inverse = pow(point[2], -1, PRIME)
    x, y = point[0] * inverse % PRIME, point[1] * inverse % PRIME
    return (y | (x & 1) << 255).to_bytes(32, "little")


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % ORDER


class Account:
    """An account whose key derives from `name`."""

    def __init__(self, name: str) -> None:
        digest = hashlib.sha512(hashlib.sha256(name.encode()).digest()).digest()
        self.scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
        self.prefix = digest[32:]
        self.address = "0x" + multiply_base(self.scalar).hex()
        self.nonce = 0

    def sign_message(self, message: bytes) -> bytes:
        secret = hash_to_scalar(self.prefix + message)
        commitment = multiply_base(secret)
        challenge = hash_to_scalar(commitment + decode_hex(self.address) + message)
        return commitment + ((secret + challenge * self.scalar) % ORDER).to_bytes(32, "little")

    def sign_transfer(self, chain_id: str, recipient: str, amount: int, memo: str) -> Json:
        """Sign with `self.nonce`, which the caller increments."""
        fields = {
            "sender": self.address,
            "nonce": self.nonce,
            "recipient": recipient,
            "amount": str(amount),
            "memo": memo,
        }
        body = encode_fields(
            fields | {"version": 1, "tag": 0}, "version:H sender nonce:Q tag:B recipient amount:Q"
        ) + encode_bytes(memo.encode())
        digest = compute_hash("pawl/transaction-body", decode_hex(chain_id) + body)
        transaction = body + self.sign_message(decode_hex(digest))
        return fields | {
            "transaction": "0x" + transaction.hex(),
            "transaction_hash": compute_hash("pawl/transaction", encode_bytes(transaction)),
        }
