"""Loopback TCP proxies on the nodes' advertised ports, which stall traffic across a partition."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path


def find_dialer(source_port: int, proxy_port: int, process_ids: dict[int, int]) -> int | None:
    """Return the index of the node whose process owns the socket from `source_port`."""
    endpoints = f":{source_port:04X} 0100007F:{proxy_port:04X} "
    with open("/proc/net/tcp") as table:
        inode = next((line.split()[9] for line in table if endpoints in line), None)
    for node_index, process_id in process_ids.items():
        with contextlib.suppress(OSError):
            for descriptor in list(Path(f"/proc/{process_id}/fd").iterdir()):
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) == f"socket:[{inode}]":
                        return node_index
    return None


class PartitionProxy:
    def __init__(self, get_process_ids: Callable[[], dict[int, int]]) -> None:
        self.get_process_ids = get_process_ids
        self.isolated_nodes: set[int] = set()
        self.stalled_chunk_count = 0

    async def start_listener(self, node_index: int, port: int, backend_port: int) -> asyncio.Server:
        async def relay_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                backend = await asyncio.open_connection("127.0.0.1", backend_port)
                with contextlib.closing(backend[1]):
                    source_port = writer.get_extra_info("peername")[1]
                    dialer = await asyncio.to_thread(
                        find_dialer, source_port, port, self.get_process_ids()
                    )
                    if dialer is not None:
                        await asyncio.gather(
                            self.copy_stream(reader, backend[1], {dialer, node_index}),
                            self.copy_stream(backend[0], writer, {dialer, node_index}),
                        )

        return await asyncio.start_server(relay_connection, "127.0.0.1", port)

    async def copy_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, nodes: set[int]
    ) -> None:
        def is_partitioned() -> bool:
            return bool(nodes & self.isolated_nodes and nodes - self.isolated_nodes)

        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                chunk = await reader.read(1 << 16)
                self.stalled_chunk_count += is_partitioned()
                while is_partitioned():
                    await asyncio.sleep(0.05)
                if not chunk:
                    return
                writer.write(chunk)
                await writer.drain()
