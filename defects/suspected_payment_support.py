"""Raw transactions, payment statuses and mining gateway calls for the checks beside litecoind."""

import base64
import contextlib
import hashlib
import http.client
import json
import re
import struct
import threading
from collections.abc import Sequence
from typing import Any

from litecoin_support import Litecoind
from support import Node

# P2WSH of OP_TRUE: a standard output that needs no signature.
WITNESS_SCRIPT = b"\x51"
OPEN_SCRIPT = b"\x00\x20" + hashlib.sha256(WITNESS_SCRIPT).digest()
OPEN_DESCRIPTOR = f"raw({OPEN_SCRIPT.hex()})"
TEMPLATE_REQUEST = {"rules": ["segwit", "mweb"]}
# Transaction hash, output index and amount.
Coin = tuple[str, int, int]


def encode_count(count: int) -> bytes:
    return bytes([count]) if count < 253 else b"\xfd" + struct.pack("<H", count)


def create_transaction(
    coins: Sequence[Coin], outputs: Sequence[tuple[int, bytes]], lock_time: int = 0, sequence: int = 0xFFFFFFFD
) -> tuple[str, str]:
    """Return the hash and the hexadecimal bytes of a transaction that spends `coins`, which have OPEN_SCRIPT."""
    body = encode_count(len(coins))
    for transaction_hash, index, _ in coins:
        body += bytes.fromhex(transaction_hash)[::-1] + struct.pack("<IBI", index, 0, sequence)
    body += encode_count(len(outputs))
    body += b"".join(struct.pack("<Q", amount) + encode_count(len(script)) + script for amount, script in outputs)
    version, suffix = struct.pack("<I", 2), struct.pack("<I", lock_time)
    digest = hashlib.sha256(hashlib.sha256(version + body + suffix).digest()).digest()
    witnesses = (b"\x01\x01" + WITNESS_SCRIPT) * len(coins)
    return digest[::-1].hex(), (version + b"\x00\x01" + body + witnesses + suffix).hex()


def find_largest_coin(litecoind: Litecoind) -> Coin:
    """Return the output with OPEN_SCRIPT in which `pawl testnet init` has collected the early block rewards."""
    output = max(litecoind.call("scantxoutset", "start", [OPEN_DESCRIPTOR])["unspents"], key=lambda it: it["amount"])
    return output["txid"], output["vout"], round(output["amount"] * 10**8)


def split_coin(miner: Litecoind, coin: Coin, count: int) -> list[Coin]:
    """Mine a transaction that divides `coin` into `count` equal outputs."""
    amount = (coin[2] - 500 * count - 2000) // count
    transaction_hash, encoded = create_transaction([coin], [(amount, OPEN_SCRIPT)] * count)
    miner.call("sendrawtransaction", encoded, 0)
    miner.mine_blocks()
    return [(transaction_hash, index, amount) for index in range(count)]


def copy_blocks(source: Litecoind, target: Litecoind) -> None:
    """Submit to `target` the blocks of `source` above its tip."""
    for height in range(target.call("getblockcount") + 1, source.call("getblockcount") + 1):
        target.call("submitblock", source.call("getblock", source.call("getblockhash", height), 0))


def get_payment_status(node: Node, transaction_hash: str) -> str:
    """Return the status of pawl_getTransaction, its error code as text, or "no response"."""
    response = node.call_rpc("pawl_getTransaction", transaction_hash=f"0x{transaction_hash}")
    if "result" in response:
        return str(response["result"]["status"])
    return str(response["error"]["code"]) if response else "no response"


def start_mining(miner: Litecoind, interval_s: float, max_block_count: int = 1000) -> threading.Event:
    """Mine one block per `interval_s` until the returned event is set."""
    stop_event = threading.Event()

    def mine_blocks() -> None:
        for _ in range(max_block_count):
            if stop_event.wait(interval_s):
                return
            miner.try_call("generatetodescriptor", 1, f"raw(0020{miner.first_port:064x})", timeout_s=30)

    threading.Thread(target=mine_blocks, daemon=True).start()
    return stop_event


class Gateway:
    """A client of the mining gateway of `node`."""

    def __init__(self, node: Node):
        (self.address,) = re.findall(r'\[mining\]\nlisten_address = "(.*)"', node.config_path.read_text())
        password = node.config_path.with_name("mining-password.txt").read_text().strip()
        self.headers = {"Authorization": "Basic " + base64.b64encode(f"pawl:{password}".encode()).decode()}

    def send_request(self, path: str, body: str | None = None, timeout_s: float = 15) -> tuple[int | None, bytes]:
        """Return the HTTP status and body, or (None, b"") on a transport error."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=timeout_s)) as connection:
            try:
                connection.request("GET" if body is None else "POST", path, body, self.headers)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException):
                return None, b""

    def call(self, method: str, *parameters: object, timeout_s: float = 15) -> dict[str, Any]:
        """Return the JSON-RPC reply. A transport error becomes its `error`."""
        _, body = self.send_request("/", json.dumps({"method": method, "params": parameters, "id": 1}), timeout_s)
        return dict(json.loads(body)) if body else {"result": None, "error": "no response"}

    def get_template(self) -> dict[str, Any]:
        return self.call("getblocktemplate", TEMPLATE_REQUEST)


def hash_twice(data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def solve_block(template: dict[str, Any], extra_nonce: bytes = b"") -> tuple[str, str]:
    """Return the hash and the hexadecimal bytes of a block with all transactions of `template`."""
    height = template["height"]
    items = [height.to_bytes(height.bit_length() // 8 + 1, "little"), extra_nonce]
    script = b"".join(bytes([len(item)]) + item for item in items) + bytes.fromhex(template["coinbaseaux"].get("flags", ""))
    commitment = bytes.fromhex(template["default_witness_commitment"])
    body = struct.pack("<B32xiB", 1, -1, len(script)) + script + struct.pack("<iB", -1, 2)
    body += struct.pack("<QB", template["coinbasevalue"], len(OPEN_SCRIPT)) + OPEN_SCRIPT
    body += struct.pack("<QB", 0, len(commitment)) + commitment
    version = struct.pack("<I", 1)
    hashes = [hash_twice(version + body + bytes(4))] + [bytes.fromhex(it["txid"])[::-1] for it in template["transactions"]]
    transaction_count = len(hashes)
    while len(hashes) > 1:
        hashes += hashes[-1:] * (len(hashes) % 2)
        hashes = [hash_twice(hashes[index] + hashes[index + 1]) for index in range(0, len(hashes), 2)]
    prefix = struct.pack("<I", template["version"]) + bytes.fromhex(template["previousblockhash"])[::-1] + hashes[0]
    prefix += struct.pack("<II", template["curtime"], int(template["bits"], 16))
    headers = (prefix + struct.pack("<I", nonce) for nonce in range(1000))
    target = int(template["target"], 16)
    header = next(
        it for it in headers if int.from_bytes(hashlib.scrypt(it, salt=it, n=1024, r=1, p=1, dklen=32), "little") <= target
    )
    coinbase = version + b"\x00\x01" + body + b"\x01\x20" + bytes(32) + bytes(4)
    encoded = (header + encode_count(transaction_count) + coinbase).hex() + "".join(it["data"] for it in template["transactions"])
    return hash_twice(header)[::-1].hex(), encoded + ("01" + template["mweb"] if "mweb" in template else "")
