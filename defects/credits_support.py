"""`pawl deposits` with its HTTP API, a webhook receiver and SQL access, for the checks of the crediting service."""

import base64
import contextlib
import http.client
import json
import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

import support

IS_CONTROL = "--control" in sys.argv
API_TOKEN = "t" * 40
ACCOUNT_KEY = "tpubDC8msFGeGuwnKG9Upg7DM2b4DaRqg3CUZa5g8v2SRQ6K4NSkxUgd7HsL2XVWbVm39yBA4LAxysQAm397zwQSQoQgewGiYZqrA9DsP4zbQ1M"


def list_api_options(port: int) -> list[str]:
    Path("api-token.txt").write_text(f"{API_TOKEN}\n")
    return ["--api-address", f"127.0.0.1:{port}", "--api-token-file", "api-token.txt"]


def list_webhook_options(url: str) -> list[str]:
    Path("webhook-secret.txt").write_text(base64.b64encode(b"s" * 32).decode() + "\n")
    return ["--webhook-url", url, "--webhook-secret-file", "webhook-secret.txt"]


def call_api(port: int, path: str, body: object = None, timeout_s: float = 10) -> tuple[int | None, Any]:
    """POST `body`, or GET without one. Return the status and the JSON response, or (None, None) on a transport error."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)) as connection:
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, f"/v1/{path}", text, {"authorization": f"Bearer {API_TOKEN}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            return None, None


def start_service(*arguments: object, name: str = "deposits") -> support.Process:
    return support.start_process([support.PAWL_BINARY, "deposits", *arguments], name, stdout=subprocess.DEVNULL)


def query_sqlite(statement: str, path: str = "deposits.sqlite") -> list[tuple[Any, ...]]:
    with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=30)) as connection:
        return list(connection.execute(statement))


def read_metrics(port: int) -> dict[str, float]:
    lines = support.send_request(f"http://127.0.0.1:{port}/metrics")[1].decode().splitlines()
    pairs = (line.split() for line in lines if line.startswith("pawl_deposits_"))
    return {name.removeprefix("pawl_deposits_"): float(value) for name, value in pairs}


def require_within(predicate: Any, timeout_s: float, description: str) -> None:
    support.require_setup(support.wait_until(predicate, timeout_s), f"timeout after {timeout_s} s: {description}")


def list_reports(service: support.Process, metrics_port: int, log_name: str = "deposits") -> list[str]:
    """Return each signal by which `service` reports a problem: its exit, /ready, an alert's gauge or a warning."""
    if service.poll() is not None:
        return [f"exit_status={service.returncode}: {support.read_last_line(log_name)}"]
    status, body = support.send_request(f"http://127.0.0.1:{metrics_port}/ready")
    reports = [f"/ready is 503: {body.decode()}"] if status == 503 else []
    metrics = read_metrics(metrics_port)
    gauge_names = ("missing_rows", "invalid_address_files", "unavailable_checkpoints", "held_transfers")
    reports += [f"{name}={metrics[name]}" for name in gauge_names if metrics.get(name)]
    # Every failover logs the unreachable host, also one that has lost nothing.
    lines = [line for line in support.read_log(log_name).splitlines() if "skipped database host" not in line]
    return reports + [line for line in lines if " WARN " in line or " ERROR " in line]
