"""JSON-RPC over HTTP and WebSocket, with a record of every call."""

import asyncio
import base64
import contextlib
import json
import os
import re
import time
from collections.abc import AsyncIterator, Callable
from urllib.parse import urlsplit

from .encoding import Json

TRANSPORT_ERRORS = (OSError, EOFError)  # TimeoutError is an OSError.
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def encode_request(method: str, params: Json) -> bytes:
    return json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()


async def read_websocket_message(reader: asyncio.StreamReader) -> Json:
    """Read one text message. Control frames other than Close are skipped."""
    message = b""
    while True:
        flags, length = await reader.readexactly(2)
        if length >= 126:
            length = int.from_bytes(await reader.readexactly(2 if length == 126 else 8), "big")
        payload = await reader.readexactly(length)
        if flags & 15 == 8:
            raise EOFError("the node sent a Close frame")
        if flags & 15 < 8:
            message += payload
            if flags & 128:
                value: Json = json.loads(message)
                return value


class NodeClient:
    """A recorded call has `result`, `error` (from the node) or `failure` (no response)."""

    def __init__(self, index: int, url: str, write_event: Callable[[Json], None]) -> None:
        self.index = index
        self.url = urlsplit(url)
        self.write_event = write_event
        self.idle_connections: list[Connection] = []

    def record_call(self, method: str, params: Json, start: float, response: Json) -> Json:
        call = {"type": "call", "node": self.index, "method": method, "params": params}
        call |= {key: response[key] for key in ("result", "error", "failure") if key in response}
        self.write_event(call | {"start": start, "end": time.time()})
        return call

    async def call_method(self, method: str, timeout_s: float = 2, /, **params: object) -> Json:
        start = time.time()
        try:
            async with asyncio.timeout(timeout_s):
                response = await self.post_request(encode_request(method, params))
        except TRANSPORT_ERRORS as error:
            response = {"failure": type(error).__name__}
            while self.idle_connections:
                self.idle_connections.pop()[1].close()
        return self.record_call(method, params, start, response)

    async def post_request(self, body: bytes) -> Json:
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            reader, writer = await asyncio.open_connection(self.url.hostname, self.url.port)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(writer.close)
            head = (
                f"POST / HTTP/1.1\r\nHost: {self.url.netloc}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
            )
            writer.write(head.encode() + body)
            headers = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)content-length: *(\d+)", headers)
            if not length or not headers.startswith(b"HTTP/1.1 200"):
                return {"error": {"code": "http", "message": headers.decode("latin-1")}}
            response: Json = json.loads(await reader.readexactly(int(length[1])))
            cleanup.pop_all()
        self.idle_connections.append((reader, writer))
        return response

    async def stream_notifications(self, method: str, params: Json) -> AsyncIterator[Json]:
        """Yield notifications for 5 s. Each is recorded with the current value of `params`."""
        start = time.time()
        key = base64.b64encode(os.urandom(16)).decode()
        deadline = asyncio.get_running_loop().time() + 5
        with contextlib.suppress(*TRANSPORT_ERRORS), contextlib.ExitStack() as cleanup:
            async with asyncio.timeout(2):
                reader, writer = await asyncio.open_connection(self.url.hostname, self.url.port)
                cleanup.callback(writer.close)
                writer.write(
                    f"GET / HTTP/1.1\r\nHost: {self.url.netloc}\r\nUpgrade: websocket\r\n"
                    "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                    f"Sec-WebSocket-Key: {key}\r\n\r\n".encode()
                )
                await reader.readuntil(b"\r\n\r\n")
            # Padding selects the 16-bit length form; the masking key is zero.
            body = encode_request(method, params).ljust(126)
            writer.write(b"\x81\xfe" + len(body).to_bytes(2, "big") + bytes(4) + body)
            while True:
                async with asyncio.timeout_at(deadline):
                    message = await read_websocket_message(reader)
                if "result" in message:
                    continue
                call = self.record_call(method, dict(params), start, message.get("params", message))
                if "result" not in call:
                    return
                yield call["result"]
