"""Writes retained-transactions-RELEASE.tar.gz.

Usage: create_retained_transactions.py RELEASE BINARY BASE_PORT

The archive has a killed signer beside litecoind, its final blocks, and the hashes of its
retained transactions. RELEASE is b94fd333, or fac1b692, whose store also has a true and two
false `failed` statuses.
"""

import base64
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

NODE_ARGUMENTS = (
    "-regtest -connect=0 -listen=1 -dnsseed=0 -discover=0 -listenonion=0 -maxtipage=1000000000 \
-whitelist=noban@127.0.0.1 -fallbackfee=0.0001 -checkmempool=0 -keypool=10 -printtoconsole=0"
)

# Pays to the hash of the script OP_TRUE.
OPEN_DESCRIPTOR = "raw(a914da1745e9b549bd0bfa1a569971c77eba30cd5a4b87)"


def post_call(url: str, method: str, parameters: Any, credentials: bytes = b"") -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
    headers = {
        "Content-Type": "application/json",
        "Authorization": "Basic " + base64.b64encode(credentials).decode(),
    }
    return json.load(urllib.request.urlopen(urllib.request.Request(url, body, headers)))["result"]


def wait_until(is_true: Callable[[], Any]) -> None:
    for _ in range(600):
        try:
            if is_true():
                return
        except (OSError, KeyError):
            pass
        time.sleep(0.1)
    raise TimeoutError("the condition is false after 60 s")


def create_archive(
    release: str, binary: str, base_port: str, directory: Path, stack: ExitStack
) -> None:
    options = "--nodes 2 --signers 1 --work-chain litecoin --confirmation-delay 1s"
    options += f" --lock-time 9years --base-port {base_port}"
    subprocess.run([binary, "testnet", "init", directory, *options.split()], check=True)
    manifest = json.loads((directory / "manifest.json").read_text())
    # The archive must stay within its trusting period, and that changes the chain id.
    genesis = json.loads((directory / "genesis.json").read_text())
    genesis["parameters"]["stake"]["trusting_period_ms"] = (
        genesis["parameters"]["stake"]["lock_time_ms"] // 2
    )
    (directory / "genesis.json").write_text(json.dumps(genesis))
    for path in directory.glob("nodes/*/config.toml"):
        path.write_text(path.read_text().replace("chain_id", "# chain_id"))
    nodes = [node for node, _ in manifest["enforcing_nodes"]]

    def start_process(*arguments: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            arguments, env={**os.environ, "HOME": str(directory)}, stderr=subprocess.DEVNULL
        )
        stack.callback(lambda: (process.kill(), process.wait()))
        return process

    def start_pawl(index: int) -> subprocess.Popen[bytes]:
        return start_process(
            binary, "node", "--config", directory / f"nodes/node-{index}/config.toml"
        )

    def call_node(method: str, *parameters: Any, wallet: str = "", index: int = 0) -> Any:
        url = f"http://127.0.0.1:{nodes[index]['first_port'] + 1}/wallet/{wallet}"
        return post_call(
            url,
            method,
            parameters,
            (directory / nodes[index]["directory"] / "regtest/.cookie").read_bytes(),
        )

    def call_pawl(method: str, **parameters: Any) -> Any:
        return post_call(manifest["nodes"][0]["rpc_url"], method, parameters)

    def mine_blocks(block_count: int, descriptor: str = "raw(51)") -> str:
        return call_node("generatetodescriptor", block_count, descriptor)[-1]

    def wait_for_final_tip() -> None:
        wait_until(
            lambda: (
                call_pawl("pawl_getStatus")["finalized_hash"]
                == "0x" + call_node("getbestblockhash")
            )
        )

    def send_balance(wallet: str, address_type: str = "bech32", index: int = 0) -> str:
        address = call_node("getnewaddress", "", address_type, wallet=wallet, index=index)
        balance = call_node("getbalance", wallet=wallet, index=index)
        return call_node(
            "sendtoaddress", address, balance, "", "", True, wallet=wallet, index=index
        )

    def sign_payment(wallet: str) -> str:
        unfunded = call_node(
            "createrawtransaction", [], {call_node("getnewaddress", wallet=wallet): 0.001}
        )
        funded = call_node("fundrawtransaction", unfunded, wallet=wallet)
        return call_node("signrawtransactionwithwallet", funded["hex"], wallet=wallet)["hex"]

    def acknowledge_payment(transaction: str) -> str:
        return call_pawl("pawl_sendTransaction", transaction=transaction)["transaction_hash"][2:]

    for node in nodes:
        path, port = directory / node["directory"], node["first_port"]
        subprocess.run(["cp", "-r", directory / "history", path], check=True)
        addresses = [
            f"-bind=127.0.0.1:{port}",
            f"-bind=127.128.0.1:{port}=onion",
            f"-rpcport={port + 1}",
        ]
        start_process("litecoind", f"-datadir={path}", *addresses, *NODE_ARGUMENTS.split())
    wait_until(lambda: call_node("getblockcount") and call_node("getblockcount", index=1))

    def create_retained_rows(signer: subprocess.Popen[bytes]) -> dict[str, str]:
        start_pawl(1)
        for wallet, index in [
            ("failed", 0),
            ("displaced", 0),
            ("mweb", 0),
            ("mempool", 0),
            ("parent", 1),
            ("peer", 1),
        ]:
            call_node("createwallet", wallet, index=index)
            call_node(
                "generatetoaddress", 1, call_node("getnewaddress", wallet=wallet, index=index)
            )
        mine_blocks(100)
        send_balance("mweb", "mweb")
        mine_blocks(1)
        wait_for_final_tip()

        payment, conflict = sign_payment("failed"), sign_payment("failed")
        hashes = {
            "failed": acknowledge_payment(payment),
            "conflict": call_node("decoderawtransaction", conflict)["txid"],
        }
        signer.terminate()
        signer.wait()
        # The payment expires at the next acceptance, and its conflict is mined while pawl is down.
        call_node("setmocktime", int(time.time()) + 15 * 24 * 3600)
        send_balance("mempool")
        call_node("setmocktime", 0)
        call_node("sendrawtransaction", conflict)
        mine_blocks(1)
        final_hash = mine_blocks(1)
        signer = start_pawl(0)
        wait_for_final_tip()
        signer.terminate()
        signer.wait()
        call_node("invalidateblock", final_hash)
        hashes["displaced"] = call_node("sendrawtransaction", sign_payment("displaced"))
        mine_blocks(12, "raw(52)")
        call_node("reconsiderblock", final_hash)
        signer = start_pawl(0)
        wait_until(lambda: hashes["displaced"] in call_node("getrawmempool"))
        wait_until(
            lambda: (
                call_node("getbestblockhash", index=1) == final_hash
                and call_node("getconnectioncount", index=1)
            )
        )

        hashes["parent"], hashes["peer"] = (
            send_balance("parent", index=1),
            send_balance("peer", index=1),
        )
        wait_until(lambda: {hashes["parent"], hashes["peer"]} <= set(call_node("getrawmempool")))
        hashes["mempool"], hashes["mweb_parent"] = (
            send_balance("mempool"),
            send_balance("mweb", "mweb"),
        )
        time.sleep(3)
        hashes["child"] = acknowledge_payment(
            call_node("getrawtransaction", send_balance("parent", index=1), index=1)
        )
        hashes["mweb_child"] = acknowledge_payment(
            call_node("getrawtransaction", send_balance("mweb", "mweb"))
        )
        signer.kill()
        signer.wait()
        return hashes

    def mine_on_other_node(transaction: str) -> str:
        for height in range(call_node("getblockcount", index=1), call_node("getblockcount")):
            block = call_node("getblock", call_node("getblockhash", height + 1), 0)
            call_node("submitblock", block, index=1)
        transaction_hash = call_node("sendrawtransaction", transaction, index=1)
        block_hash = call_node("generatetodescriptor", 1, "raw(51)", index=1)[0]
        call_node("submitblock", call_node("getblock", block_hash, 0, index=1))
        wait_for_final_tip()
        return transaction_hash

    def create_failure_records(signer: subprocess.Popen[bytes]) -> dict[str, str]:
        for wallet in ["failed", "customer", "pending", "exchange"]:
            call_node("createwallet", wallet)
            if wallet != "exchange":
                call_node("generatetoaddress", 1, call_node("getnewaddress", wallet=wallet))
        open_coinbase = call_node("getblock", mine_blocks(1, OPEN_DESCRIPTOR))["tx"][0]
        mine_blocks(100)
        wait_for_final_tip()
        payment, conflict = sign_payment("failed"), sign_payment("failed")
        hashes = {"failed": acknowledge_payment(payment), "conflict": mine_on_other_node(conflict)}

        # Two versions of one peg-in spend the same coin, and the second becomes final.
        address = call_node("getnewaddress", "", "mweb", wallet="exchange")
        template_hash = call_node(
            "sendtoaddress",
            address,
            call_node("getbalance", wallet="customer"),
            "",
            "",
            True,
            wallet="customer",
        )
        template = call_node("getrawtransaction", template_hash, True)
        prefix, _, mweb_part = template["hex"].rpartition(template["vin"][-1]["txinwitness"][-1])
        script = template["vout"][0]["scriptPubKey"]["hex"]
        output = prefix[prefix.index(script) - 18 : prefix.index(script)] + script
        outpoint = bytes.fromhex(open_coinbase)[::-1].hex() + "00000000"
        deposit, replacement = (
            f"02000000000801{outpoint}020151{sequence}01{output}{mweb_part}"
            for sequence in ["feffffff", "ffffffff"]
        )
        # The template expires at the next acceptance.
        call_node("setmocktime", int(time.time()) + 15 * 24 * 3600)
        call_node("unloadwallet", wallet="customer")
        call_node("sendrawtransaction", sign_payment("failed"))
        call_node("setmocktime", 0)
        hashes["deposit"] = acknowledge_payment(deposit)
        mine_on_other_node(replacement)
        hashes["withdrawal"] = send_balance("exchange")
        withdrawal = call_node("getrawtransaction", hashes["withdrawal"])
        with suppress(KeyError):
            acknowledge_payment(withdrawal)
        for name in ["failed", "deposit", "withdrawal"]:
            info = call_pawl("pawl_getTransaction", transaction_hash="0x" + hashes[name])
            assert info["status"] == "failed", (name, info)
        hashes["pending"] = acknowledge_payment(sign_payment("pending"))
        transactions.update(failed=payment, deposit=deposit, withdrawal=withdrawal)
        signer.kill()
        signer.wait()
        return hashes

    transactions: dict[str, str] = {}
    hashes = {"b94fd333": create_retained_rows, "fac1b692": create_failure_records}[release](
        start_pawl(0)
    )
    heights = range(1, call_node("getblockcount") + 1)
    blocks = [call_node("getblock", call_node("getblockhash", height), 0) for height in heights]
    (directory / "chain.json").write_text(
        json.dumps({"hashes": hashes, "transactions": transactions, "blocks": blocks})
    )
    with tarfile.open(
        Path(__file__).with_name(f"retained-transactions-{release}.tar.gz"), "w:gz"
    ) as archive:
        names = [
            f"nodes/node-0/{name}" for name in ["data", "guard", "keystore.json", "password.txt"]
        ]
        for name in ["genesis.json", "chain.json", *names]:
            archive.add(directory / name, name)


with tempfile.TemporaryDirectory() as temporary_directory, ExitStack() as exit_stack:
    create_archive(
        sys.argv[1], sys.argv[2], sys.argv[3], Path(temporary_directory) / "network", exit_stack
    )
