"""The recovery of a network beside litecoind by docs/recovery.md, and the commands of `pawl deposits` around it."""

import json
import signal
import subprocess
import time
from pathlib import Path

import exchange_support as exchange
import operator_upgrade_support as upgrade
import support
from exchange_support import run_command


def recover_network(node: support.Node, wallet: exchange.Wallet, name: str) -> support.Json:
    """Run steps 1 to 6 with `node` as the only survivor, and write committee.json. Return the last status."""
    status = node.get_status()
    certificate = node.get_result("pawl_getCertificate", height=status["checkpoint_height"])
    Path("last-certificate.json").write_text(json.dumps(certificate))
    support.stop_process(node.process, signal.SIGTERM)
    run_command("key", "export-guard", f"{name}-export.json", directory=node.name)
    result = run_command(
        *("genesis", "new", "--name", "example", "--anchor-height", status["finalized_height"]),
        *("--time", time.strftime("%FT%TZ", time.gmtime(time.time() - 1)), "--confirmation-delay", "500ms"),
        *("--stake-file", f"{node.name}/stake.json", "--guard", f"{node.name}/{name}-export.json"),
        *("--last-certificate", "last-certificate.json", "--output", f"{name}.json"),
        wallet=wallet,
    )
    print("genesis new:", result.stderr.strip())
    run_command("key", "renew-guard", f"../{name}.json", directory=node.name)
    node.edit_config(r"genesis_file = .*", f'genesis_file = "../{name}.json"')
    node.edit_config(r"data_directory = .*", f'data_directory = "{name}-data"')
    support.start_node(node)
    upgrade.save_committee(node, "committee.json", height=1)
    return status


def format_previous_chain(status: support.Json) -> tuple[str, str]:
    return ("--previous-chain", f"{status['chain_id']}:{status['checkpoint_height']}")


def run_deposits(node: support.Node, *options: object) -> subprocess.CompletedProcess[str]:
    """Run `pawl deposits` on deposits.sqlite up to the current checkpoint of `node`."""
    Path("own-addresses.txt").touch()
    files = ("--committee", "committee.json", "--addresses", "addresses.txt", "--own-addresses", "own-addresses.txt")
    arguments = ("--rpc-url", node.rpc_url, "--until-height", node.get_height(), *options)
    return run_command("deposits", *files, *arguments, check=False)


def complete_database(node: support.Node, *options: object) -> None:
    result = run_deposits(node, *options)
    support.require_setup(result.returncode == 0, f"pawl deposits exited with {result.returncode}: {result.stderr}")


def list_credit_keys() -> list[str]:
    return [f"{row['transaction_hash']}:{row['output_index']}" for row in exchange.read_rows("pawl_credits")]


def list_differences(booked_keys: list[str]) -> list[str]:
    """Return the `difference` of each line of `pawl deposits compare`."""
    Path("booked.txt").write_text("".join(f"{key}\n" for key in booked_keys))
    result = run_command("deposits", "compare", "booked.txt", check=False)
    return [json.loads(line)["difference"] for line in result.stdout.splitlines()]
