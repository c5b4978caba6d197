"""A middlebox for TCP, on loopback."""

import asyncio
import contextlib
import random
import socket
import struct
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

FIRST_PORT = 21010


class Relay:
    """Passes TCP on. While it is cut it holds the bytes back, and they arrive late."""

    def __init__(self) -> None:
        self.open = asyncio.Event()
        self.open.set()
        self.ports = 0
        # Where each of its addresses leads.
        self.targets: dict[str, str] = {}
        self.callers: set[asyncio.StreamWriter] = set()
        self.listeners: dict[Callable[[], Awaitable[asyncio.Server]], asyncio.Server] = {}

    async def add(self, host: str, to: str, port: int | None = None) -> str:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.callers.add(writer)
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                await self.open.wait()
                far_reader, far_writer = await asyncio.open_connection(*self.targets[address].split(":"))
                await asyncio.gather(self.pump(reader, far_writer), self.pump(far_reader, writer))
            self.callers.remove(writer)

        self.ports += 1
        port = port or FIRST_PORT + self.ports
        address = f"{host}:{port}"
        self.targets[address] = to
        listen = partial(asyncio.start_server, serve, host, port)
        self.listeners[listen] = await listen()
        return address

    async def pump(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                await self.open.wait()
                writer.write(data)
                await writer.drain()

    @contextlib.asynccontextmanager
    async def rejecting(self) -> AsyncIterator[None]:
        """Resets every connection and refuses new ones, as a firewall's rule or a relay that restarts does."""
        for server in self.listeners.values():
            server.close()
        self.drop(1, True, random.Random())
        yield
        for listen in self.listeners:
            self.listeners[listen] = await listen()

    def drop(self, share: float, reset: bool, draw: random.Random) -> None:
        """Ends some of the connections, whatever is under way on them, with a reset or a plain close."""
        for writer in self.callers:
            if draw.random() < share and not writer.is_closing():
                linger = struct.pack("ii", reset, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                writer.transport.abort()
