"""The bytes of requests and replies, for both the blocking and the asyncio connections."""

import http.client
import io
import re
import socket
import ssl
from collections.abc import Callable, Mapping
from typing import Any, cast

from ._calls import FOLLOWS_HEADER, NUMBER_HEADER, STORE_HEADER, Lost, Reply, Request

FAILURES = (OSError, http.client.HTTPException, UnicodeError)
"""What a connection raises. It must then be closed, unless a blocking receive raised TimeoutError."""

_HEADER = re.compile(r"\r\n([^:\r]+): *([^\r]*)")


def lost_to(failure: Exception) -> Lost:
    return Lost(f"{type(failure).__name__}: {failure}", retryable=not isinstance(failure, ssl.SSLCertVerificationError))


def header_lines(headers: Mapping[str, str]) -> str:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items())


def encode(request: Request, common_lines: str) -> bytes:
    headers = common_lines + header_lines(request.headers) if request.headers else common_lines
    head = f"{request.method} {request.path} HTTP/1.1\r\n{headers}Content-Length: {len(request.body)}\r\n\r\n"
    return head.encode() + request.body


class ReplyReader:
    """Reads the replies of one connection."""

    def __init__(self) -> None:
        self.received = bytearray()
        self.reusable = True
        self.least_length = 0
        """After a read that was interrupted, the reply is known to have at least so many bytes."""

    def read(self, request: Request, more: Callable[[], bytes]) -> Reply:
        """Returns the reply that begins with the received bytes, and calls more for the rest, until that gives none.

        If more raises, read may be called again, and loses nothing.
        """
        if not self.received:
            self.received += more()
        reply = self._plain_reply(request, more) or self._any_reply(request, more)
        self.received.clear()
        self.least_length = 0
        return reply

    def _plain_reply(self, request: Request, more: Callable[[], bytes]) -> Reply | None:
        """Reads a 200 whose head has come, that has a length and keeps its connection. Anything else gives None.

        That is nearly every reply, and http.client spends a third of a call on parsing its headers as an email's.
        """
        received = self.received
        start = received.find(b"\r\n\r\n") + 4
        headers = {name.lower(): value for name, value in _HEADER.findall(received[:start].decode("latin-1"))}
        length = headers.get("content-length", "")
        is_plain = received.startswith(b"HTTP/1.1 200 ") and length.isascii() and length.isdigit()
        if not is_plain or "transfer-encoding" in headers or "connection" in headers:
            return None
        _refuse_foreign(request, headers.get(NUMBER_HEADER.lower()))
        self.least_length = int(length)
        while len(received) < start + self.least_length and (part := more()):
            received += part
        if len(received) != start + self.least_length:
            return None
        return Reply(200, bytes(memoryview(received)[start:]), headers.get(STORE_HEADER.lower()))

    def _any_reply(self, request: Request, more: Callable[[], bytes]) -> Reply:
        reply = http.client.HTTPResponse(cast(socket.socket, _ReplyStream(self.received, more)))
        reply.begin()
        self.least_length = reply.length or 0
        body = reply.read()
        _refuse_foreign(request, reply.getheader(NUMBER_HEADER))
        self.reusable = self.reusable and not reply.will_close
        return Reply(reply.status, body, reply.getheader(STORE_HEADER), bool(reply.getheader(FOLLOWS_HEADER)))


def _refuse_foreign(request: Request, number: str | None) -> None:
    """Takes the number in a reply. A proxy's own page has none, nor has the reply of an earlier release."""
    if number is not None and number != request.headers.get(NUMBER_HEADER):
        raise http.client.HTTPException("the reply answers another request")


class _ReplyStream(io.RawIOBase):
    """Yields the bytes received so far and then more, which it adds to them. HTTPResponse takes it for a socket."""

    def __init__(self, received: bytearray, more: Callable[[], bytes]) -> None:
        self._received = received
        self._more = more
        self._position = 0

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if self._position == len(self._received):
            self._received += self._more()
        start = self._position
        end = self._position = min(start + len(buffer), len(self._received))
        buffer[: end - start] = self._received[start:end]
        return end - start
