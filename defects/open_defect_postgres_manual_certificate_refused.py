"""The service refuses both kinds of server certificate that PostgreSQL's manual creates, with no advice.

Steps:
1. Create a self-signed certificate for `localhost`, and one that a private root has signed, with the `openssl`
   commands of the manual's section "Creating Certificates".
2. Serve each. `psql` connects with `sslmode=verify-full` and `sslrootcert`.
3. Start `pawl deposits` with the same URL.

Promise: docs/deposits.md, PostgreSQL: the URL is read as libpq reads it, and `sslrootcert` has the trusted authorities.
Expected: the service connects, or its error says what the certificate needs, such as a `subjectAltName`.
With --control each certificate has version 3, `CA:FALSE` and a `subjectAltName`.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import clients_support
import reports_support
import support
from reports_support import IS_CONTROL

EXTENSIONS = ["basicConstraints=CA:FALSE", "subjectAltName=DNS:localhost"]


def run_openssl(command: str) -> None:
    subprocess.run(["openssl", *command.split()], check=True, capture_output=True, timeout=30)


def create_certificates() -> None:
    options = " ".join(f"-addext {extension}" for extension in EXTENSIONS if IS_CONTROL)
    run_openssl(f"req -new -x509 -days 9 -nodes -out self.crt -keyout self.key -subj /CN=localhost {options}")
    run_openssl("req -new -x509 -days 9 -nodes -out root.crt -keyout root.key -subj /CN=root.example.org")
    run_openssl("req -new -nodes -out signed.csr -keyout signed.key -subj /CN=localhost")
    Path("extensions.txt").write_text("\n".join(EXTENSIONS))
    options = "-extfile extensions.txt" if IS_CONTROL else ""
    run_openssl(f"x509 -req -in signed.csr -days 9 -CA root.crt -CAkey root.key -CAcreateserial -out signed.crt {options}")


def check_certificates() -> str:
    (node,) = support.start_network(1)
    server, failures = clients_support.Postgres("postgres").create_cluster(), []
    support.write_addresses(clients_support.create_address(0))
    create_certificates()
    server.query_rows("ALTER SYSTEM SET ssl = on")
    for name, root_file in (("self", "self.crt"), ("signed", "root.crt")):
        server.stop_server()
        for suffix in ("crt", "key"):
            path = shutil.copy(f"{name}.{suffix}", f"postgres/server.{suffix}")
            os.chmod(path, 0o600)
            if clients_support.POSTGRES_OPTIONS:
                shutil.chown(path, **clients_support.POSTGRES_OPTIONS)
        server.start_server()
        url = (
            f"postgres://postgres@localhost:{server.port}/postgres?hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert={root_file}"
        )
        psql = subprocess.run(
            [clients_support.find_postgres_program("psql"), url, "-XAtc", "SELECT 1"], capture_output=True, timeout=30
        )
        support.require_setup(psql.returncode == 0, f"psql has failed: {psql.stderr!r}")
        options = ("--addresses", support.ADDRESSES_PATH, "--database", url, "--until-height", 1)
        result = support.run_pawl(
            "deposits", "--committee", support.COMMITTEE_PATH, "--rpc-url", node.rpc_url, *options, check=False
        )
        if result.returncode and not re.search(r"subject ?alt|CA:FALSE|version 3", result.stderr, re.IGNORECASE):
            failures.append(f"psql accepts {name}.crt, but pawl exits with {result.returncode}: {result.stderr.splitlines()[-1]}")
    support.raise_failures(failures)
    return "the service connects, or names what the certificate needs"


reports_support.run_check(check_certificates)
