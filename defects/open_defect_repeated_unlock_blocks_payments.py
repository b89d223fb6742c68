"""WALLET-9, LIVE-1: two equal `pawl stake unlock` commands between two blocks stop the account's next payment for good.

Steps:
1. Start one node. Test account 5 locks stake for a new key, and waits until that is final.
2. Stop the miner with SIGHUP. That stands for an ordinary gap between two blocks.
3. One user starts, on one machine and through that node, `pawl stake unlock` twice, and then `pawl wallet send`.
   With --control, the second unlock is left out.
4. Start the miner again.

Expected: the payment is final and its command exits 0. The second unlock succeeds or is refused, and does not wait until its timeout.
Actual: the second unlock takes the next nonce and can never take effect. The acknowledged payment stays `pending` behind it, and both
commands exit 1 at their timeout, which by default is 10 minutes after the confirmation delay.
"""

import os
import signal
import sys
import time
from pathlib import Path

import support
from support import PAWL_BINARY, require_setup, run_pawl, wait_until

COMMAND_TIMEOUT_S = 25


def set_hash_rate(node, hash_rate):
    node.edit_config(r"hash_rate = .*", f"hash_rate = {hash_rate}")
    node.process.send_signal(signal.SIGHUP)


def check():
    os.environ["XDG_DATA_HOME"] = os.path.abspath("xdg")
    (node,) = support.start_network(1)
    Path("password.txt").write_text("a test password\n")
    Path("password.txt").chmod(0o600)
    run_pawl("key", "new", "--password-file", "password.txt")
    run_pawl("key", "register", "--owner", support.get_test_address(5), "--password-file", "password.txt")
    options = ("--rpc-url", node.rpc_url, "--test-account", 5)
    run_pawl("stake", "lock", "--amount", 1_000_000, *options)
    set_hash_rate(node, 0)
    time.sleep(0.5)
    commands = {
        "first_unlock": ("stake", "unlock"),
        "second_unlock": ("stake", "unlock"),
        "payment": ("wallet", "send", "--to", support.get_test_address(6), "--amount", 7),
    }
    if "--control" in sys.argv:
        del commands["second_unlock"]
    processes = {}
    for name, arguments in commands.items():
        processes[name] = support.start_process([PAWL_BINARY, *arguments, *options, "--timeout", f"{COMMAND_TIMEOUT_S}s"], name)
        has_sent = wait_until(lambda: "is pending" in support.read_log(name) or processes[name].poll() is not None, 5)
        require_setup(has_sent, f"{name} has neither sent its transaction nor ended: {support.read_last_line(name)}")
    height = node.get_height()
    set_hash_rate(node, 8192)
    exit_statuses = {name: support.wait_for_exit(process, COMMAND_TIMEOUT_S + 5) for name, process in processes.items()}
    print(f"exit_statuses={exit_statuses}, checkpoints={node.get_height() - height}")
    require_setup(exit_statuses["first_unlock"] == 0, f"the first unlock failed: {support.read_last_line('first_unlock')}")
    failures = []
    for name, exit_status in exit_statuses.items():
        if exit_status == 1 or (name == "payment" and exit_status != 0):
            failures.append(
                f"{name} exited with {exit_status} after {node.get_height() - height} checkpoints: {support.read_last_line(name)[-130:]}"
            )
    support.raise_failures(failures)
    return f"the payment is final, and the exit statuses are {exit_statuses}"


support.run_check(check)
