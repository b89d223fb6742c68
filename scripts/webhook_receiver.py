#!/usr/bin/env python3
"""Usage: webhook_receiver.py PORT SECRET_FILE

An example receiver of the webhook of `pawl deposits`, on loopback. It verifies each signature,
books each credit once in books.sqlite, and prints the new ones.
"""

import base64
import hmac
import json
import sqlite3
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

PORT = int(sys.argv[1])
SECRET = base64.b64decode(Path(sys.argv[2]).read_text().split()[0].removeprefix("whsec_"))
MAX_BODY_BYTES = 1 << 20
MAX_CLOCK_OFFSET_S = 300

books = sqlite3.connect("books.sqlite")
books.execute("CREATE TABLE IF NOT EXISTS credits (key TEXT PRIMARY KEY, label TEXT, amount TEXT)")


class Handler(BaseHTTPRequestHandler):
    timeout = 10

    def verify_signature(self, body: bytes) -> bool:
        timestamp = self.headers.get("webhook-timestamp", "")
        message = f"{self.headers['webhook-id']}.{timestamp}.".encode() + body
        expected = b"v1," + base64.b64encode(hmac.digest(SECRET, message, "sha256"))
        signatures = self.headers.get("webhook-signature", "").encode().split()
        return (
            any(hmac.compare_digest(signature, expected) for signature in signatures)
            and abs(time.time() - int(timestamp)) <= MAX_CLOCK_OFFSET_S
        )

    def do_POST(self) -> None:
        length = int(self.headers.get("content-length", 0))
        if not 0 < length <= MAX_BODY_BYTES or not self.verify_signature(
            body := self.rfile.read(length)
        ):
            self.send_error(401)
            return
        statement = "INSERT OR IGNORE INTO credits VALUES (:key, :label, :amount)"
        # The commit precedes the answer, and the primary key ignores a repeated delivery.
        with books:
            credits = json.loads(body)["credits"]
            new_credits = [it for it in credits if books.execute(statement, it).rowcount]
        for credit in new_credits:
            print(json.dumps(credit), flush=True)
        self.send_response(204)
        self.end_headers()


HTTPServer(("127.0.0.1", PORT), Handler).serve_forever()
