"""An HTTP client that tells a request that was never sent from one without a response."""

import asyncio
import collections
import json
from typing import Any

NOT_SENT = -1
NO_RESPONSE = 0

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Response = tuple[int, Any]


class HttpClient:
    def __init__(self, port: int) -> None:
        self.port = port
        self.writers: dict[str, set[asyncio.StreamWriter]] = collections.defaultdict(set)
        self.idle_connections: dict[str, list[Connection]] = collections.defaultdict(list)

    def abort_connections(self, address: str) -> None:
        """Ends the calls to `address`, as a load balancer does when it removes a server."""
        for writer in self.writers.pop(address, ()):
            writer.transport.abort()
        self.idle_connections.pop(address, None)

    def close_connection(self, address: str, writer: asyncio.StreamWriter) -> None:
        self.writers[address].discard(writer)
        writer.close()

    async def open_connection(self, address: str) -> Connection:
        while self.idle_connections[address]:
            reader, writer = self.idle_connections[address].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            self.close_connection(address, writer)
        async with asyncio.timeout(1):
            reader, writer = await asyncio.open_connection(address, self.port)
        self.writers[address].add(writer)
        return reader, writer

    async def send_request(self, address: str, method: str, path: str, body: object = b"",
                           headers: dict[str, str] | None = None, timeout_seconds: float = 12) -> Response:
        """Returns the HTTP status, NOT_SENT or NO_RESPONSE, and the decoded body."""
        try:
            reader, writer = await self.open_connection(address)
        except (OSError, TimeoutError):
            return NOT_SENT, None
        payload = body if isinstance(body, bytes) else json.dumps(body).encode()
        fields = {"Host": "127.0.0.1", "Content-Type": "application/json", "Content-Length": len(payload), **(headers or {})}
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        try:
            async with asyncio.timeout(timeout_seconds):
                writer.write(head.encode() + b"\r\n" + payload)
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
                length = sum(int(line.split(":")[1]) for line in lines if line.startswith("content-length:"))
                content = await reader.readexactly(length)
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            self.close_connection(address, writer)
            return NO_RESPONSE, None
        self.idle_connections[address].append((reader, writer))
        return int(lines[0].split()[1]), json.loads(content) if content.startswith(b"{") else content.decode()
