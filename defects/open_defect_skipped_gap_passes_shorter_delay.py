"""After the `skip` of a gap, deposits of terms with a delay below the stored minimum are credited (CREDIT-7).

The service has stored a minimum delay of 1 s, and is stopped for longer than its node's retention. After the gap, the
signers lower the delay to 100 ms, certify a deposit, and raise it again. The operator runs the logged `skip`, and
restarts with the newest record and without --min-confirmation-delay. Expected: exit status 1, and no credit.
--control: the restart uses a record from between the gap and the shorter delay.
"""

import re
import signal

import credits_support as credits
import operator_upgrade_support as upgrade
import storage_support as storage
import support

support.CHECK_TIMEOUT_S = 150


def find_logged_height() -> int:
    return max(map(int, re.findall(r"skip --below (\d+)", support.read_log("deposits"))), default=0)


def check_minimum_delay() -> str:
    (node,) = support.create_network(1, "--term-length", 4, "--lock-time", "1day")
    storage.replace_config_section(node, "history", 'retention = "5s"\nrequire_archive = false')
    support.start_node(node)
    support.wait_for_height([node], 1)
    address = support.get_test_address(100)
    support.write_addresses(address)

    def start_service(committee_path: object) -> support.Process:
        files = ("--committee", committee_path, "--addresses", support.ADDRESSES_PATH)
        return credits.start_service(*files, "--rpc-url", node.rpc_url, "--stall-timeout", "1s")

    def change_delay(delay_ms: int) -> None:
        upgrade.approve_change([node], f"change-{delay_ms}.json", "--set", f"confirmation_delay_ms={delay_ms}")
        upgrade.wait_for_status(node, "confirmation_delay_ms", delay_ms)

    service = start_service(support.COMMITTEE_PATH)
    credits.require_within(lambda: support.read_cursor_height() > 0, 20, "the first checkpoint")
    support.stop_process(service, signal.SIGTERM)
    cursor_height = support.read_cursor_height()
    credits.require_within(lambda: storage.get_first_retained_height(node) > cursor_height + 1, 60, "the pruning")
    storage.set_retention(node, None)
    upgrade.save_committee(node, "earlier.json")
    change_delay(100)
    support.send_transfer(node, address, 5, "--wait")
    change_delay(1000)
    upgrade.save_committee(node, "recent.json")

    committee_path = "earlier.json" if credits.IS_CONTROL else "recent.json"
    service = start_service(committee_path)
    credits.require_within(find_logged_height, 30, "the log names a skip")
    support.stop_process(service, signal.SIGTERM)
    support.run_pawl("deposits", "skip", "--below", find_logged_height())
    service = start_service(committee_path)
    credits.require_within(lambda: support.read_credited_amounts() or service.poll() is not None, 20, "a credit or an exit")
    if support.read_credited_amounts():
        minimum_ms = credits.query_sqlite("SELECT json_extract(cursor, '$.min_confirmation_delay_ms') FROM pawl_cursor")[0][0]
        raise support.CheckFailure(
            f"a deposit with a delay of 100 ms is credited under a stored minimum of {minimum_ms} ms; exit_status={service.poll()}"
        )
    return f"exit_status={service.returncode}: {support.read_last_line('deposits')}"


support.run_check(check_minimum_delay)
