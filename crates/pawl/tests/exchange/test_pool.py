"""A minimal pool for pool_guide.sh. Usage: test_pool.py URL PASSWORD (mine BLOCK_COUNT | long-poll)."""

import base64
import hashlib
import http.client
import json
import struct
import sys
import time
import urllib.request
from typing import Any

URL, PASSWORD, COMMAND = sys.argv[1:4]
TEMPLATE_REQUEST = {"rules": ["segwit", "mweb"]}
OP_TRUE = b"\x51"


def call_rpc(method: str, parameter: object) -> Any:
    """Repeats the call until it has a result. Sets no timeout, so only the proxy can end a call."""
    body = json.dumps({"id": 1, "method": method, "params": [parameter]}).encode()
    credentials = base64.b64encode(f"pool:{PASSWORD}".encode()).decode()
    headers = {"Authorization": f"Basic {credentials}"}
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(URL, body, headers)) as response:
                reply = json.load(response)
            if reply["error"] is None:
                return reply["result"]
        except (OSError, http.client.HTTPException) as error:
            print(f"{method}: {error}", file=sys.stderr)
        time.sleep(0.2)


def prefix_length(data: bytes) -> bytes:
    return bytes([len(data)]) + data


def solve_block(template: dict[str, Any]) -> bytes:
    """Returns a block that has only its coinbase."""
    height = template["height"]
    script = prefix_length(height.to_bytes(height.bit_length() // 8 + 1, "little"))
    script += bytes.fromhex(template["coinbaseaux"].get("flags", ""))
    coinbase = struct.pack("<IB32xi", 1, 1, -1) + prefix_length(script)
    coinbase += struct.pack("<iBQ", -1, 1, 0) + prefix_length(OP_TRUE) + bytes(4)
    prefix = struct.pack("<I", template["version"])
    prefix += bytes.fromhex(template["previousblockhash"])[::-1]
    prefix += hashlib.sha256(hashlib.sha256(coinbase).digest()).digest()
    prefix += struct.pack("<II", template["curtime"], int(template["bits"], 16))
    for nonce in range(1 << 32):
        header = prefix + struct.pack("<I", nonce)
        work_hash = hashlib.scrypt(header, salt=header, n=1024, r=1, p=1, dklen=32)
        if int.from_bytes(work_hash, "little") <= int(template["target"], 16):
            return header + b"\x01" + coinbase
    raise ValueError("no nonce meets the target")


if COMMAND == "long-poll":
    first = call_rpc("getblocktemplate", TEMPLATE_REQUEST)
    print(first["height"], flush=True)
    request = {**TEMPLATE_REQUEST, "longpollid": first["longpollid"]}
    print(call_rpc("getblocktemplate", request)["height"])
else:
    for _ in range(int(sys.argv[4])):
        block = solve_block(call_rpc("getblocktemplate", TEMPLATE_REQUEST))
        result = call_rpc("submitblock", block.hex())
        if result not in (None, "duplicate"):
            sys.exit(f"submitblock: {result}")
