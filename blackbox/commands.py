"""Runs `pawl wallet` and `pawl deposits` as docs/wallet.md and docs/exchange.md specify."""

import asyncio
import contextlib
import random
import re
import signal
import sqlite3
import subprocess
import time
from collections.abc import Callable

from .encoding import Json
from .run import Run

WITHDRAWAL_ACCOUNT_INDEX = 99
WITHDRAWAL_RECIPIENT = "0x" + "ab" * 32
WALLET_TIMEOUT_MARGIN_S = 2
CANCELLATION_SHARE = 0.2
OUTCOMES = {
    ("send", 0): "paid",
    ("send", 5): "cancelled",
    ("cancel", 0): "cancelled",
    ("cancel", 8): "paid",
}
SERVICE_LIFETIME_S = 7
CREDIT_COLUMNS = "transaction_hash sender recipient amount memo checkpoint_height".split()


class Commands:
    def __init__(self, run: Run, rpc_urls: list[str], write_event: Callable[[Json], None]) -> None:
        self.run = run
        self.rpc_urls = rpc_urls
        self.write_event = write_event
        self.random = random.Random(run.seed)
        self.withdrawal_count = 0
        self.database_path = run.network_directory / "deposits.sqlite"

    async def run_command(self, *arguments: str, timeout_s: float | None = None) -> Json:
        """Run `pawl`. It is killed after `timeout_s`, or if the caller is cancelled."""
        start = time.time()
        process = await asyncio.create_subprocess_exec(
            self.run.binary,
            *arguments,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        communication = asyncio.create_task(process.communicate())
        try:
            await asyncio.wait([communication], timeout=timeout_s)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        stderr = (await communication)[1].decode()
        return {
            "exit_code": process.returncode,
            "stderr": stderr,
            "start": start,
            "end": time.time(),
        }

    async def run_wallet(self, *arguments: str) -> Json:
        """Use two random nodes, and a timeout that most faults exceed."""
        timeout_s = self.run.scenario.confirmation_delay_s + WALLET_TIMEOUT_MARGIN_S
        urls = ",".join(self.random.sample(self.rpc_urls, 2))
        options = [f"--rpc-url={urls}", f"--timeout={timeout_s}s"]
        if self.random.random() < 0.5:
            options.append(f"--committee={self.run.network_directory / 'committee.json'}")
        return await self.run_command("wallet", *arguments, *options) | {"timeout_s": timeout_s}

    async def pay_withdrawal(self, nonce: int) -> None:
        """Repeat `pawl wallet send`, and sometimes `cancel`, until an exit status decides it."""
        memo = f"withdrawal {nonce}"
        options = (
            *(f"--test-account={WITHDRAWAL_ACCOUNT_INDEX}", f"--to={WITHDRAWAL_RECIPIENT}"),
            *("--amount=1", f"--memo={memo}", f"--idempotency-key={memo}", f"--nonce={nonce}"),
        )
        while True:
            command = "cancel" if self.random.random() < CANCELLATION_SHARE else "send"
            attempt = await self.run_wallet(command, *options)
            outcome = OUTCOMES.get((command, attempt["exit_code"]))
            hashes = re.findall(r"Sending transaction (\w+)", attempt["stderr"])
            self.write_event(
                attempt | {"type": "withdrawal", "memo": memo, "hashes": hashes, "outcome": outcome}
            )
            if outcome:
                return
            await asyncio.sleep(0.2)

    async def pay_withdrawals(self) -> None:
        """Pay one withdrawal after another until the load ends."""
        while time.time() < self.run.start_time + self.run.scenario.duration_s:
            self.withdrawal_count += 1
            await self.pay_withdrawal(self.withdrawal_count - 1)

    async def run_service(self, *options: str, timeout_s: float | None = None) -> None:
        result = await self.run_command(
            *("deposits", "--all-addresses", f"--database={self.database_path}", *options),
            f"--committee={self.run.network_directory / 'committee.json'}",
            f"--rpc-url={','.join(self.rpc_urls)}",
            timeout_s=timeout_s,
        )
        if result["exit_code"] != (-signal.SIGKILL if timeout_s else 0):
            message = f"pawl deposits exited with {result['exit_code']}: {result['stderr'][-300:]}"
            self.write_event({"type": "client_error", "message": message})

    async def restart_service_repeatedly(self) -> None:
        while True:
            await self.run_service(timeout_s=SERVICE_LIFETIME_S * self.random.uniform(0.5, 1.5))

    async def record_credits(self, final_height: int) -> None:
        """Credit up to `final_height`, and record the rows in the order of their ids."""
        await self.run_service(f"--until-height={final_height}")
        query = f"SELECT {', '.join(CREDIT_COLUMNS)} FROM pawl_credits ORDER BY id"
        with contextlib.closing(sqlite3.connect(self.database_path)) as connection:
            rows = [
                dict(zip(CREDIT_COLUMNS, row, strict=True)) for row in connection.execute(query)
            ]
        rows = [row | {"memo": row["memo"].decode()} for row in rows]
        self.write_event({"type": "credits", "rows": rows})
