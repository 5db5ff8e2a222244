"""Which node gets each try of a call, and for how long."""

import itertools
import os
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

NODE_NAME = "node.lately.internal"
"""The name in every node's certificate, whatever its address."""

AVOID_SECONDS = 5.0
FIRST_PAUSE_SECONDS = 0.01
LONGEST_PAUSE_SECONDS = 0.2


@dataclass(slots=True)
class Node:
    addr: str
    host: str
    port: int
    avoid_until: float = 0.0

    def note(self, *, served: bool) -> None:
        self.avoid_until = 0.0 if served else time.monotonic() + AVOID_SECONDS


@dataclass(frozen=True, slots=True)
class Attempt:
    node: Node
    pause: float
    """Seconds to wait first."""
    timeout: float


class _ClusterContext(ssl.SSLContext):
    """Checks NODE_NAME on asyncio's connections. Before 3.9, aiohttp can only ask for the name in the address."""

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *_: Any, **__: Any) -> ssl.SSLObject:
        return super().wrap_bio(incoming, outgoing, server_hostname=NODE_NAME)


def _cluster_context(ca: str | os.PathLike[str]) -> ssl.SSLContext:
    context = _ClusterContext(ssl.PROTOCOL_TLS_CLIENT)  # which requires a certificate, and checks its name
    context.load_verify_locations(ca)
    return context


class Nodes:
    """A client's settings, and its opinion of each node. Threads may race here, at the cost of one try."""

    def __init__(
        self, addrs: Sequence[str], token: str | None, tls: ssl.SSLContext | None, ca: str | os.PathLike[str] | None
    ) -> None:
        if not addrs:
            raise ValueError("addrs is empty: give the HOST:PORT of a gateway or of some nodes")
        if tls and ca:
            raise ValueError("give either tls or ca")
        self.all = [_parse(addr) for addr in ([addrs] if isinstance(addrs, str) else addrs)]
        self.tls = _cluster_context(ca) if ca else tls
        self.server_name = NODE_NAME if ca else None
        self.headers = {"Content-Type": "application/json"}
        if token:
            self.headers["Authorization"] = "Bearer " + token.strip()
        self._turns = itertools.count(random.randrange(len(self.all)))

    def attempts(self, timeout: float) -> Iterator[Attempt]:
        """Yields tries until the time is up. Each gets only a share of it, so that a silent node can't take it all."""
        if not timeout > 0:
            raise ValueError("timeout must be positive")
        deadline = time.monotonic() + timeout
        share = timeout / min(len(self.all), 3)
        pause = 0.0
        for tries, node in enumerate(itertools.cycle(self._order())):
            left = deadline - time.monotonic() - pause if tries else timeout
            if left <= 0:
                return
            if node.avoid_until:  # while this call finds out whether it is back, others keep away
                node.note(served=False)
            yield Attempt(node, pause, min(share, left))
            pause = random.uniform(0.5, 1) * min(FIRST_PAUSE_SECONDS * 2 ** min(tries, 10), LONGEST_PAUSE_SECONDS)

    def _order(self) -> list[Node]:
        first, now = next(self._turns) % len(self.all), time.monotonic()
        return sorted(self.all[first:] + self.all[:first], key=lambda node: node.avoid_until > now)


def _parse(addr: str) -> Node:
    parts = urlsplit("//" + addr)
    if parts.netloc != addr or not parts.hostname or not parts.port:
        raise ValueError(f"{addr!r} is not HOST:PORT")
    return Node(addr, parts.hostname, parts.port)
