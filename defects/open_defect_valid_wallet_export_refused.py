"""--descriptor refuses two valid public exports, each with an error that misleads.

Steps:
1. Give it the result of `listdescriptors` in the form of Litecoin Core 24. Each new wallet of that version has two
   `mweb(...)` descriptors, whose public form includes a private scan key. The error advises to export the public form.
2. Give it a Taproot multisig descriptor with `sortedmulti_a` (BIP 387). The error calls a key an unrecognized name.

Promise: docs/integration.md, Descriptors: it reads the result of `listdescriptors`, and lists what it refuses.
Expected: each is accepted, or the error names `mweb` or `sortedmulti_a` as what is unsupported.
With --control the export has no `mweb` descriptor, and the second descriptor has `multi_a`.
"""

import json
from pathlib import Path

import reports_support
import support
from reports_support import ACCOUNT_KEY, IS_CONTROL

# The regtest key whose secret is 1.
SCAN_KEY = "cMahea7zqjxrtgAbB7LSGbcQUr1uX1ojuat9jZodMN87JcbXMTcA"


def check_exports() -> str:
    network, failures = reports_support.LitecoinNetwork(), []
    texts = [(f"wpkh({ACCOUNT_KEY}/0/*)", False), (f"wpkh({ACCOUNT_KEY}/1/*)", True)]
    if not IS_CONTROL:
        texts.insert(0, (f"mweb([73c5da0a/0h/100h/0h]{SCAN_KEY},[73c5da0a/0h/100h/1h]{ACCOUNT_KEY},*)", False))
    entries = [
        {"desc": text, "active": True, "internal": is_change, "range": [0, 11], "next_index": 2} for text, is_change in texts
    ]
    Path("wallet.json").write_text(json.dumps({"wallet_name": "deposits", "descriptors": entries}))
    name = "multi_a" if IS_CONTROL else "sortedmulti_a"
    multisig = f"tr({ACCOUNT_KEY}/2/<0;1>/*,{name}(2,{ACCOUNT_KEY}/3/<0;1>/*,{ACCOUNT_KEY}/4/<0;1>/*))"
    for index, (value, cause) in enumerate((("wallet.json", "mweb"), (multisig, "sortedmulti_a"))):
        options = ("--descriptor", value, "--lookahead", 20, "--database", f"{index}.sqlite", "--until-height", 1)
        result = support.run_pawl(
            "deposits", "--committee", support.COMMITTEE_PATH, "--rpc-url", network.rpc_url, *options, check=False
        )
        if result.returncode and cause not in result.stderr.lower():
            failures.append(f"with {cause}, the status is {result.returncode}: {result.stderr}")
    support.raise_failures(failures)
    return "each export is accepted, or its error names the cause"


reports_support.run_check(check_exports)
