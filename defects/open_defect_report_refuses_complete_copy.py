"""`compare` refuses a complete copy of a SQLite database on a host without the journal, with status 75 for good.

The service is stopped, the database is copied, and the journal's directory is renamed to stand for another host.
Expected, as in release 0.4.0: status 3, because a credit is unbooked.
--control: the journal stays readable.
"""

import shutil
from pathlib import Path

import operator_support as operator
import support


def check_comparison() -> str:
    (node,) = support.start_network(1)
    address = support.get_test_address(100)
    support.write_addresses(address)
    support.send_transfer(node, address, 9, "--wait")
    support.require_setup(operator.run_deposits(node, support.COMMITTEE_PATH).returncode == 0, "the service fails")
    for path in list(Path().glob("deposits.sqlite*")):
        shutil.copy(path, path.name.replace("deposits", "copy"))
    if not operator.IS_CONTROL:
        Path("pawl-journals").rename("journals-of-another-host")
    Path("booked.txt").touch()
    result = support.run_pawl("deposits", "compare", "booked.txt", "--database", "copy.sqlite", check=False)
    if result.returncode != 3:
        raise support.CheckFailure(f"compare exits {result.returncode}, expected 3: {result.stderr}")
    return "compare reports the unbooked credit"


support.run_check(check_comparison)
