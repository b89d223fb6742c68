#!/usr/bin/env python3
"""A signed export of a recovery that was called off still makes a later one say PROVEN and drop a final deposit.

Steps:
1. Start a signer and a follower, and stop both. The signer publishes a signed export, as docs/recovery.md says.
2. The recovery is called off. `pawl key import-guard` accepts the signed export without a warning, and the signer runs.
3. A deposit becomes final. The signer stops, and publishes a new signed export.
4. Someone without the key replaces that file by the one of step 1.
5. Run `pawl genesis recover` with the follower's data directory.

Promises: RECOVER-6, whose report no longer says "provided that each export came from its signer"; N95.
Expected: step 2 is refused, or the report does not say PROVEN. --control leaves out step 4.
"""

import time

import clients_support as clients
import operations
import support


def check_report() -> str:
    signer, follower = support.start_network(2, "--signers", 1)
    support.wait_for_height([follower], 3, 60)
    directory = signer.config_path.parent
    key_options = ("--keystore-file", directory / "keystore.json", "--guard-directory", directory / "guard")
    signing_options = ("--sign", "--password-file", directory / "password.txt")
    operations.stop_nodes([signer])
    time.sleep(1)
    follower_height = follower.get_height()
    operations.stop_nodes([follower])
    support.run_pawl("key", "export-guard", "first.json", *key_options, *signing_options)
    result = support.run_pawl("key", "import-guard", "first.json", *key_options, check=False)
    print(result.stderr.strip())
    if result.returncode:
        return "the signed export cannot be imported"
    support.start_node(signer)
    support.wait_for_height([signer], follower_height + 3, 60)
    support.send_transfer(signer, clients.create_address(0), 500, "--wait")
    final_height = signer.get_height()
    operations.stop_nodes([signer])
    support.run_pawl("key", "export-guard", "second.json", *key_options, *signing_options)
    time.sleep(1)
    result = support.run_pawl(
        *("genesis", "recover", "--genesis-file", operations.GENESIS_PATH, "--data-directory", follower.data_directory),
        *("--guard", "second.json" if clients.IS_CONTROL else "first.json", "--time", operations.format_current_time()),
        check=False,
    )
    lines = [line for line in result.stderr.splitlines() if line.startswith(("Recovery", "PROVEN", "RESTS", "error"))]
    if any(line.startswith("PROVEN") for line in lines):
        raise support.CheckFailure(f"a deposit is final by checkpoint {final_height}, and the report says {lines}")
    return f"exit_status={result.returncode}: {lines}"


clients.run_check(check_report)
