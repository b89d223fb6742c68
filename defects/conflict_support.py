"""A conflict on the built-in chain: the only signer's key runs in two partitions, which certify two histories."""

import shutil
import signal
from pathlib import Path

import operator_support
import support


def start_partitions(*options: object) -> tuple[support.Node, support.Node]:
    """Start two unlinked nodes with one key, and return them once each has a checkpoint."""
    first, second = nodes = support.create_network(2, "--signers", 1, *options, block_rate=20)
    support.copy_signer_key(first, second)
    shutil.copytree(first.config_path.with_name("guard"), second.config_path.with_name("guard"))
    for node in nodes:
        node.set_bootstrap_addresses()
        support.start_node(node)
    support.wait_for_height(nodes, 2, 40)
    return first, second


def recover_history(survivor: support.Node, discarded: support.Node) -> tuple[str, str]:
    """Recover the history of `survivor`, and start it. Return the option that moves a database."""
    for node in (survivor, discarded):
        support.stop_process(node.process, signal.SIGTERM)
    operator_support.recover_network([survivor], [], Path("network/genesis.json"), "recovery")
    operator_support.start_nodes([survivor])
    support.COMMITTEE_PATH = Path("recovery/committee.json")
    return ("--recovery-history", "recovery/history.jsonl")
