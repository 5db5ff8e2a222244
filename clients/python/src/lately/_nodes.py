"""A client's settings, and what it has learnt about each node."""

import itertools
import os
import random
import socket
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ._addresses import Addresses
from ._store import Store

NODE_NAME = "node.lately.internal"
"""The name in every node's certificate, whatever its address."""

AVOID_SECONDS = 5.0
RECOVERY_POLL_SECONDS = 1.0
"""An address that says "unavailable" is tried again this soon, since an operator may recover the cluster there."""

PING_INTERVAL_SECONDS = 20.0
"""A ping keeps a connection to each address open. Nodes close one that is idle for two minutes."""
CONNECT_SECONDS = 2.0
"""How long a ping, and so connect, may take."""
COLD_START_SECONDS = 0.1
"""No call times out this soon after its process's first began. Those also pay for caches and connections on the way."""


@dataclass(slots=True)
class Node:
    addr: str
    addresses: Addresses
    avoid_until: float = 0.0
    overdue_since: float = 0.0
    """When the first try began that has been overdue since its last reply, or zero."""
    is_unavailable: bool = False
    """Whether its last try ended with that reply."""

    def note(self, *, served: bool) -> None:
        seconds = RECOVERY_POLL_SECONDS if self.is_unavailable else AVOID_SECONDS
        self.avoid_until = 0.0 if served else time.monotonic() + seconds


class _ClusterContext(ssl.SSLContext):
    """Makes each connection trust the authorities that a file has at that moment, and checks NODE_NAME."""

    ca: Path
    loaded: tuple[bytes, ssl.SSLContext] | None = None

    def load(self) -> ssl.SSLContext:
        try:
            content = self.ca.read_bytes()
            if not self.loaded or self.loaded[0] != content:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # which requires a certificate, and checks its name
                context.load_verify_locations(self.ca)
                self.loaded = content, context
        except OSError:  # while the file is being replaced, its last content serves
            if not self.loaded:
                raise
        assert self.loaded
        return self.loaded[1]

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *_: Any, **__: Any) -> ssl.SSLObject:
        return self.load().wrap_bio(incoming, outgoing, server_hostname=NODE_NAME)

    def wrap_socket(self, sock: socket.socket, *_: Any, **__: Any) -> ssl.SSLSocket:
        return start_tls(self.load(), sock, NODE_NAME)


def start_tls(context: ssl.SSLContext, sock: socket.socket, name: str) -> ssl.SSLSocket:
    if context.sslsocket_class is ssl.SSLSocket or type(context).__module__ != "ssl":
        return context.wrap_socket(sock, server_hostname=name)
    # gevent has replaced SSLSocket since the context was made, and the context would still use the original class.
    return ssl.SSLSocket(sock=sock, server_hostname=name, _context=context)


def _cluster_context(ca: str | os.PathLike[str]) -> ssl.SSLContext:
    context = _ClusterContext(ssl.PROTOCOL_TLS_CLIENT)
    context.ca = Path(ca).absolute()
    context.load()
    return context


class Nodes:
    """The addresses of a client. Threads may race here, at the cost of one try."""

    def __init__(
        self, addrs: Sequence[str], token: str | None, tls: ssl.SSLContext | None, ca: str | os.PathLike[str] | None
    ) -> None:
        if not addrs:
            raise ValueError("addrs is empty: give the HOST:PORT of a gateway or of some nodes")
        if tls and ca:
            raise ValueError("give either tls or ca")
        self.all = [_parse(addr) for addr in ([addrs] if isinstance(addrs, str) else addrs)]
        self.tls = _cluster_context(ca) if ca else tls
        self.headers = {"Content-Type": "application/json", "Lately-Numbers": "typed", "Lately-Lists": "columns"}
        if token:
            if not (token.isascii() and token.strip().isprintable()):
                raise ValueError("the token has a character that no token has, such as a line break inside it")
            self.headers["Authorization"] = "Bearer " + token.strip()
        self.store = Store()
        self._turns = itertools.count(random.randrange(len(self.all)))
        self._usual_share = 0.0
        self._cold_until: float | None = None

    def note_new_process(self) -> None:
        self._cold_until = None
        self.store.note_new_process()

    def allowed_seconds(self, timeout: float, now: float) -> float:
        """Returns how long a call that begins now may take."""
        cold_until = self._cold_until = self._cold_until or now + COLD_START_SECONDS
        return max(timeout, cold_until - now)

    def note_duration(self, share: float) -> None:
        """Adds the share of its call's timeout that a reply took to a moving average."""
        self._usual_share += (min(share, 1.0) - self._usual_share) / 8

    def patience(self) -> float:
        """Returns the share of a call's timeout after which a try is overdue, and another is sent beside it.

        It rises when replies are usually slow, because second tries would then only add to the load.
        """
        return max(1 / 3, 2 * self._usual_share)

    def order(self) -> list[Node]:
        """Returns the order in which one call tries the nodes: in turn, with those that have lately failed last."""
        first, now = next(self._turns) % len(self.all), time.monotonic()
        return sorted(self.all[first:] + self.all[:first], key=lambda node: node.avoid_until > now)


def _parse(addr: str) -> Node:
    parts = urlsplit("//" + addr)
    if parts.netloc != addr or not parts.hostname or not parts.port:
        raise ValueError(f"{addr!r} is not HOST:PORT")
    return Node(addr, Addresses(parts.hostname, parts.port))
