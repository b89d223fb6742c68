#!/usr/bin/env python3
"""WALLET-9: a command that stalls while it prints its nonce shares that nonce with the next command.

One user, one machine, one node, and a writable lock directory. The first payment's standard error is a full pipe, as with
a stalled log collector or Ctrl-S. A second payment takes the lock after 10 s. The pipe is then drained.
Expected: both exit 0. With --control, the pipe is drained after 3 s.
"""

import fcntl
import os
import sys
import threading
import time

import support
from support import PAWL_BINARY, CheckFailure


def check_payments() -> str:
    os.environ["XDG_DATA_HOME"] = os.path.abspath("xdg")
    (node,) = support.start_network(1)
    recipient = support.get_test_address(9)
    command = [PAWL_BINARY, "wallet", "send", "--rpc-url", node.rpc_url, "--test-account", 0, "--to", recipient, "--amount", 7]
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    first = support.start_process(command, "first", stderr=writer)
    os.close(writer)
    time.sleep(1)
    second = support.start_process(command, "second")
    support.wait_for_exit(second, 3 if "--control" in sys.argv else 20)
    lines: list[str] = []
    thread = threading.Thread(target=lambda: lines.extend(os.fdopen(reader).read().strip().splitlines()))
    thread.start()
    exit_statuses = [support.wait_for_exit(process, 15) for process in (first, second)]
    thread.join(5)
    if exit_statuses != [0, 0]:
        raise CheckFailure(f"exit_statuses={exit_statuses}: {lines[-1:]}")
    return "both payments exited 0"


support.run_check(check_payments)
