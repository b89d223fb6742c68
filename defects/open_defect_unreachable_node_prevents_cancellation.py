"""One unreachable listed node keeps a stake command from cancelling itself, so the account's next payment stays blocked.

An unlock overtakes a pending `stake lock`, which lists a healthy node and one that is down. A payment with the next
nonce is pending behind the lock. Expected: the lock cancels itself, and the payment becomes final.
--control: the second listed node is up.
"""

import os
import signal
import sys
import time
from pathlib import Path

import clients_support
import support


def set_hash_rate(node: support.Node, hash_rate: int) -> None:
    node.edit_config(r"hash_rate = .*", f"hash_rate = {hash_rate}")
    node.process.send_signal(signal.SIGHUP)


def check_cancellation() -> str:
    os.environ["XDG_DATA_HOME"] = os.path.abspath("xdg")
    (node,) = support.start_network(1)
    Path("password.txt").write_text("a test password\n")
    Path("password.txt").chmod(0o600)
    support.run_pawl("key", "new", "--password-file", "password.txt")
    support.run_pawl("key", "register", "--owner", support.get_test_address(5), "--password-file", "password.txt")
    options = ("--test-account", 5, "--rpc-url", node.rpc_url)
    support.run_pawl("stake", "lock", "--amount", 1_000_000, *options)
    second_url = f"http://127.0.0.1:{support.allocate_ports()}"
    if "--control" in sys.argv:
        second_url = support.start_http_server(lambda body: support.send_request(node.rpc_url, body))

    set_hash_rate(node, 0)
    time.sleep(0.5)
    support.run_pawl("stake", "unlock", *options, "--wait=accepted")
    command = [support.PAWL_BINARY, "stake", "lock", "--amount", 5, *options, "--rpc-url", second_url, "--timeout", "15s"]
    lock = support.start_process(command, "lock")
    support.require_setup(support.wait_until(lambda: "is pending" in support.read_log("lock"), 10), "the lock is not pending")
    payment = clients_support.sign_transfer(5, 3, support.get_test_address(9), 1)
    payment_hash = node.get_result("pawl_sendTransaction", transaction=payment)["transaction_hash"]
    set_hash_rate(node, 8192)
    summary = f"the lock exited {support.wait_for_exit(lock, 20)}: {support.read_last_line('lock')}"
    if not support.wait_until(lambda: node.is_transaction_final(payment_hash), 4):
        raise support.CheckFailure(f"the payment with nonce 3 is not final; {summary}")
    return f"the payment is final; {summary}"


support.run_check(check_cancellation)
