"""The blocking client's connections to one address.

A caller sends a small request over an idle connection and reads the reply itself, because a handover between threads
would add to a call's time. Whatever could hold it too long goes to a background thread: a name lookup, a
handshake, a large request, and the rest of the wait for an overdue reply.
"""

import ssl
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from ._calls import PING, Lost, Reply, Request
from ._connection import FAILURES, Connection
from ._nodes import CONNECT_SECONDS, Node, Nodes
from ._tries import Try

SMALL_BYTES = 8 << 10
"""A request that fits in an idle socket's buffer, so that sending it can't block."""

MAX_THREADS = 256

Report = Callable[[Reply | Lost], None]


class Pool:
    def __init__(self, nodes: Nodes, node: Node, size: int) -> None:
        self._nodes = nodes
        self._node = node
        self._size = size
        self._idle: deque[Connection] = deque()
        self._threads = threading.Semaphore(MAX_THREADS)

    def send(self, attempt: Try, report: Report, *, block_until: float | None) -> None:
        """Sends a try, and reports its outcome from any thread. It blocks at most until the given time."""
        if block_until is None or len(attempt.request.body) > SMALL_BYTES or not (connection := self._take_idle()):
            self._in_background(partial(self._post, attempt), report)
            return
        try:
            connection.send(attempt.request, attempt.give_up_at)
            reply = self._receive(connection, block_until)
        except TimeoutError:
            if not self._in_background(partial(self._finish, connection, attempt.give_up_at), report):
                connection.close()
        except FAILURES as failure:
            connection.close()
            report(_lost(failure))
        else:
            report(reply)

    def ping(self, report: Report) -> None:
        """Pings over each idle connection, or opens one if there is none."""
        self._in_background(self._ping_all, report)

    def close(self) -> None:
        self._size = 0
        while connection := self._take_idle():
            connection.close()

    def _in_background(self, work: Callable[[], Reply | Lost], report: Report) -> bool:
        def run() -> None:
            try:
                report(work())
            except FAILURES as failure:
                report(_lost(failure))
            finally:
                self._threads.release()

        if not self._threads.acquire(blocking=False):
            report(Lost(f"{MAX_THREADS} earlier tries are still waiting for it"))
            return False
        threading.Thread(target=run, name="lately-try", daemon=True).start()
        return True

    def _post(self, attempt: Try) -> Reply | Lost:
        connection = self._take_idle() or Connection(self._nodes, self._node, attempt.give_up_at)
        if not attempt.wanted:
            self._give_back(connection)
            return Lost("the call was over before the connection was open")
        return self._finish(connection, attempt.give_up_at, attempt.request)

    def _ping_all(self) -> Reply:
        for _ in range(max(1, len(self._idle))):
            deadline = time.monotonic() + CONNECT_SECONDS
            connection = self._take_idle(oldest=True) or Connection(self._nodes, self._node, deadline)
            reply = self._finish(connection, deadline, PING)
        return reply

    def _finish(self, connection: Connection, deadline: float, request: Request | None = None) -> Reply:
        """Sends the request, if there is one, and reads the reply. Any failure closes the connection."""
        try:
            if request:
                connection.send(request, deadline)
            return self._receive(connection, deadline)
        except FAILURES:
            connection.close()
            raise

    def _receive(self, connection: Connection, deadline: float) -> Reply:
        reply = connection.receive(deadline)
        self._give_back(connection)
        return reply

    def _take_idle(self, *, oldest: bool = False) -> Connection | None:
        while True:
            try:
                connection = self._idle.popleft() if oldest else self._idle.pop()
            except IndexError:
                return None
            if connection.is_open():
                return connection
            connection.close()

    def _give_back(self, connection: Connection) -> None:
        if connection.reusable and len(self._idle) < self._size:
            self._idle.append(connection)
        else:
            connection.close()


def _lost(failure: Exception) -> Lost:
    return Lost(f"{type(failure).__name__}: {failure}", retryable=not isinstance(failure, ssl.SSLCertVerificationError))
