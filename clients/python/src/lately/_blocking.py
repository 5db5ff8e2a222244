"""The blocking client."""

import os
import socket
import ssl
import time
from collections.abc import Iterable, Sequence
from typing import Self, TypeVar

import urllib3

from ._calls import Call, Check, Record
from ._nodes import Node, Nodes
from ._types import CheckResult, Event, Read, Result, Save

T = TypeVar("T")


class _NamedContext:
    """Has a context check one name. By itself, urllib3 1.26 gives it none if the host is an IP address."""

    def __init__(self, context: ssl.SSLContext, name: str) -> None:
        self._context, self._name = context, name

    def __getattr__(self, attribute: str) -> object:
        return getattr(self._context, attribute)

    def wrap_socket(self, connection: socket.socket, **_: object) -> ssl.SSLSocket:
        return self._context.wrap_socket(connection, server_hostname=self._name)


class Client:
    """A pool of connections to a cluster. Make one for the process and share it among threads.

    Args:
        addrs: The HOST:PORT of a gateway, or of any nodes. Calls take turns among those that answer.
        token: The credential, if the cluster asks for one.
        ca: The cluster's ca.crt. It turns on TLS, with the name that every node's certificate has.
        tls: Instead of ca, for a gateway or a proxy whose certificate has the name in its address.
        timeout: Seconds that a call may take, with all of its tries, unless it is given its own.
        pool_size: How many idle connections to keep for each address.
    """

    def __init__(
        self,
        addrs: Sequence[str],
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 2.0,
        pool_size: int = 64,
    ) -> None:
        self._nodes = Nodes(addrs, token, tls, ca)
        self._timeout = timeout
        self._pools = {node.addr: self._pool(node, pool_size) for node in self._nodes.all}

    def check(
        self,
        name: str,
        event: Event,
        *,
        save: Save = "first",
        read: Read = "primary",
        partial: bool = False,
        timeout: float | None = None,
    ) -> CheckResult:
        """Runs the schema's check of this name, about the keys in the event.

        By default the event is saved first, and the values include it. A value that can't be answered raises Error,
        or with partial goes in the result's errors.
        """
        return self._run(Check(name, event, save, read, partial), timeout)

    def record(self, events: Iterable[Event], *, timeout: float | None = None) -> list[Result]:
        """Saves events, and returns a result for each.

        Raises Error, with the results, unless every one is saved or a duplicate. One bad event doesn't stop the others.
        """
        return self._run(Record(events), timeout)

    def close(self) -> None:
        """Closes the connections."""
        for pool in self._pools.values():
            pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _pool(self, node: Node, size: int) -> urllib3.HTTPConnectionPool:
        nodes = self._nodes
        if nodes.tls is None:
            return urllib3.HTTPConnectionPool(node.host, node.port, maxsize=size, headers=nodes.headers)
        return urllib3.HTTPSConnectionPool(
            node.host,
            node.port,
            maxsize=size,
            headers=nodes.headers,
            ssl_context=_NamedContext(nodes.tls, nodes.server_name or node.host),
        )

    def _run(self, call: Call[T], timeout: float | None) -> T:
        for attempt in self._nodes.attempts(self._timeout if timeout is None else timeout):
            if attempt.pause:
                time.sleep(attempt.pause)
            pool, limit = self._pools[attempt.node.addr], urllib3.Timeout(total=attempt.timeout)
            try:
                reply = pool.urlopen("POST", call.path, call.body(attempt), retries=False, timeout=limit)
                over = call.replied(attempt, reply.status, reply.data)
            except urllib3.exceptions.ClosedPoolError:
                raise RuntimeError("the client is closed") from None
            except urllib3.exceptions.HTTPError as failure:
                untrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in failure.args)
                over = call.lost(attempt, failure, retryable=not untrusted)
            if over:
                break
        return call.outcome()
