#!/usr/bin/env python3
"""PRUNE-7: a node that was stopped for longer than its retention continues from a snapshot.

The node starts with the wall clock of its shutdown, as on a machine without a battery clock, and NTP corrects the clock
1 s later, before a peer is reachable. The node never searches for a snapshot, and stays `syncing` until it is restarted
or has run for a whole retention.
With --control the clock is right at the start. Needs cc.
"""

import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import support
from support import CheckFailure, create_network, require_setup, start_node, stop_process, wait_for_height, wait_until

support.CHECK_TIMEOUT_S = 240
RETENTION_S = 60
CLOCK_LIBRARY = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
__attribute__((constructor)) static void map_offset(void) { offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open("clock_offset", O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && offset_s) time->tv_sec += *offset_s;
  return result;
}
"""


def set_clock_offset(offset_s):
    with open("clock_offset", "r+b") as file:
        file.write(struct.pack("<q", offset_s))


def check():
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", "clock.so"], input=CLOCK_LIBRARY.encode(), check=True)
    Path("clock_offset").write_bytes(bytes(8))
    signer, node = nodes = create_network(2, "--signers", 1, "--term-length", 3, "--lock-time", "1h")
    for item, retention_s in ((signer, 5), (node, RETENTION_S)):
        item.config_path.write_text(
            item.config_path.read_text() + f'\n[history]\nretention = "{retention_s}s"\nrequire_archive = false\n'
        )
        start_node(item)
    wait_for_height(nodes, 10)
    height = node.get_height()
    stop_process(node.process, signal.SIGTERM)
    outage_s = RETENTION_S + 15
    time.sleep(outage_s)
    require_setup(signer.get_status()["first_retained_height"] > height + 5, "the signer has not pruned the next checkpoint")

    set_clock_offset(0 if "--control" in sys.argv else -outage_s)
    signer.process.send_signal(signal.SIGSTOP)
    start_node(node, env=dict(os.environ, LD_PRELOAD=os.path.abspath("clock.so")))
    require_setup(wait_until(node.get_status, 10), "the node has not started")
    time.sleep(1)
    set_clock_offset(0)
    signer.process.send_signal(signal.SIGCONT)
    # The node searches once it has run for its retention, which is at least a day outside test networks.
    if wait_until(node.is_ready, RETENTION_S - 15):
        return f"the node is current at checkpoint {node.get_height()}"
    status = node.get_status()
    require_setup(abs(status["time_ms"] / 1000 - time.time()) < 5, "the node has not noticed the correction")
    stop_process(node.process, signal.SIGTERM)
    start_node(node)
    raise CheckFailure(
        f"{RETENTION_S - 15} s after the correction the node is {status['finality']} at checkpoint {status['checkpoint_height']} of {signer.get_height()}: {status['reason']}; current after a restart: {wait_until(node.is_ready, 20)}"
    )


support.run_check(check)
