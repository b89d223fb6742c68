#!/usr/bin/env python3
"""`reconcile` reports an unexplained `wallet_balance` for a correct wallet and database.

Steps: a deposit of 5 coins is credited. The wallet then sweeps it to a change address, and that transaction is in no
mempool (walletbroadcast=0).

Promise: RECON-1 (the lines explain the whole change of the balance), RECON-2 (exit 0 if all is explained).
Expected: status 0.
With --control, the wallet broadcasts the sweep. It needs litecoind.
"""

import exchange_support as exchange
import network_recovery_support as recovery
import support


def check_statement() -> str:
    network = exchange.Network(has_mweb=True)
    node, wallet = network.launch_signer(), network.litecoin.create_wallet("exchange")
    address = wallet.create_address()
    support.write_addresses(address)
    network.customer.call_rpc("sendtoaddress", address, 5)
    network.finalize_block()
    if not exchange.IS_CONTROL:
        network.litecoin.stop_process()
        network.litecoin.start_process("-walletbroadcast=0")
    wallet.call_rpc("sendtoaddress", wallet.call_rpc("getrawchangeaddress", "bech32"), 5, "", "", True)
    network.finalize_block()
    recovery.complete_database(node)
    result = exchange.run_command("deposits", "reconcile", wallet=wallet, check=False)
    print(result.stdout, result.stderr)
    if result.returncode:
        lines = [line for line in result.stdout.splitlines() if line.startswith("unexplained")]
        support.require_setup(lines, f"reconcile exits {result.returncode}: {result.stderr}")
        raise support.CheckFailure(f"reconcile exits {result.returncode}, expected 0: {lines}")
    return "everything is explained"


support.run_check(check_statement)
