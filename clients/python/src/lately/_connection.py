"""One blocking HTTP connection, whose wait for a reply ends at a deadline and can be resumed later."""

import socket
import ssl
import time

from ._calls import Reply, Request
from ._http import ReplyReader, encode, header_lines
from ._nodes import Node, Nodes, start_tls
from ._process import claim, current_process


class Connection:
    def __init__(self, nodes: Nodes, node: Node, deadline: float) -> None:
        self.asked_at = 0.0
        self._headers = header_lines({"Host": node.addr} | nodes.headers)
        self._replies = ReplyReader()
        self._addresses = node.addresses
        process = current_process()
        self._socket = claim(node.addresses.connect(node.addresses.look_up(), deadline), process)
        self._ip = self._socket.getpeername()[0]
        self._socket.settimeout(_seconds_until(deadline))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if nodes.tls:
            self._socket = claim(start_tls(nodes.tls, self._socket, node.addresses.host), process)
        self.heard_at = time.monotonic()
        """When the other end last showed that the connection works."""

    def is_open(self) -> bool:
        """Returns whether an idle connection is fit for a request: the other end has neither closed it nor written."""
        self._socket.setblocking(False)
        try:
            self._socket.recv(1)
        except OSError as failure:
            return isinstance(failure, BlockingIOError | ssl.SSLWantReadError)
        return False

    def send(self, request: Request, deadline: float) -> None:
        self._addresses.note_asked(self._ip)
        self.asked_at = time.monotonic()
        self._replies.received.clear()
        self._socket.settimeout(_seconds_until(deadline))
        try:
            self._socket.sendall(encode(request, self._headers))
        except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
            # A node refuses a body that is too large before reading it, so look for its reply.
            self._replies.reusable = False

    def receive(self, request: Request, deadline: float) -> Reply:
        """Returns the request's reply. After a TimeoutError it may be called again, and loses nothing."""
        reply = self._replies.read(request, lambda: self._receive_bytes(deadline))
        self._addresses.note_reply(self._ip)
        self.heard_at = time.monotonic()
        return reply

    @property
    def reusable(self) -> bool:
        return self._replies.reusable

    def close(self) -> None:
        self._socket.close()

    def _receive_bytes(self, deadline: float) -> bytes:
        # Past the deadline it still reads once, since the reply may have arrived while this thread was paused.
        if self._replies.received and time.monotonic() > deadline:
            raise TimeoutError("timed out")
        self._socket.settimeout(_seconds_until(deadline))
        return self._socket.recv(1 << 16)


def _seconds_until(deadline: float) -> float:
    return max(deadline - time.monotonic(), 1e-6)  # zero would mean a non-blocking socket, with other errors
