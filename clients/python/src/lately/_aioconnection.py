"""One HTTP connection of an event loop."""

import asyncio
import ipaddress
import time
from typing import cast

from ._addresses import Addresses
from ._calls import Reply, Request
from ._http import ReplyReader, encode, header_lines
from ._nodes import CONNECT_SECONDS, Node, Nodes


class _Unfinished(Exception):
    """The rest of a reply has yet to arrive."""


class Connection(asyncio.Protocol):
    def __init__(self, nodes: Nodes, node: Node) -> None:
        self.heard_at = 0.0
        """When the last reply came, or zero if none has."""
        self._tls = nodes.tls
        self._addresses = node.addresses
        self._headers = header_lines({"Host": node.addr} | nodes.headers)
        self._replies = ReplyReader()
        self._ip = ""
        self._transport: asyncio.Transport | None = None
        self._news = asyncio.Event()

    async def open(self) -> None:
        self._ip = await _choose_ip(self._addresses)
        self._addresses.note_asked(self._ip)
        name = self._addresses.host if self._tls else None
        loop = asyncio.get_running_loop()
        await loop.create_connection(lambda: self, self._ip, self._addresses.port, ssl=self._tls, server_hostname=name)

    def is_open(self) -> bool:
        """Returns whether an idle connection is fit for a request: the other end has neither closed it nor written."""
        return self._transport is not None and self._replies.reusable and not self._replies.received

    async def exchange(self, request: Request) -> Reply:
        self._addresses.note_asked(self._ip)
        if self._transport:
            self._transport.write(encode(request, self._headers))
        while not (reply := self._whole_reply(request)):
            self._news.clear()
            await self._news.wait()
        self._addresses.note_reply(self._ip)
        self.heard_at = time.monotonic()
        return reply

    def close(self) -> None:
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._replies.received += data
        self._news.set()

    def connection_lost(self, _: Exception | None) -> None:
        self._transport = None
        self._news.set()

    def _whole_reply(self, request: Request) -> Reply | None:
        if self._transport and len(self._replies.received) <= self._replies.least_length:
            return None
        try:
            return self._replies.read(request, self._end_of_bytes)
        except _Unfinished:
            return None

    def _end_of_bytes(self) -> bytes:
        if self._transport:
            raise _Unfinished
        return b""


async def _choose_ip(addresses: Addresses) -> str:
    try:
        return str(ipaddress.ip_address(addresses.host))
    except ValueError:
        return await asyncio.to_thread(_race, addresses)


def _race(addresses: Addresses) -> str:
    """Returns the address of a name that accepts a connection first. asyncio would wait out a dead one."""
    found = addresses.look_up()
    if len(found) == 1:
        return str(found[0][4][0])
    with addresses.connect(found, time.monotonic() + CONNECT_SECONDS) as probe:
        return str(probe.getpeername()[0])
