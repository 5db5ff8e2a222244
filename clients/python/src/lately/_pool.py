"""The blocking client's connections to one address.

A caller sends a small request over an idle connection and reads the reply itself, because a handover between threads
would add to a call's time. Whatever could hold it too long goes to a background thread: a name lookup, a
handshake, a large request, and the rest of the wait for an overdue reply.

A signal's handler may raise any exception at any line of the caller's thread. So a connection has one owner at a time,
and the caller takes no lock that such an exception could leave held.
"""

import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from ._calls import PING, Lost, Reply, Request
from ._connection import Connection
from ._http import FAILURES, lost_to
from ._nodes import CONNECT_SECONDS, PING_INTERVAL_SECONDS, Node, Nodes
from ._process import current_process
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
        self._process = current_process()
        self._idle: deque[Connection] = deque()
        self._running: set[Callable[[], Reply | Lost]] = set()  # the work of each background thread
        self._pings: queue.SimpleQueue[Report | None] = queue.SimpleQueue()  # unlike an Event, __del__ may use it
        threading.Thread(target=self._keep_connected, name="lately-ping", daemon=True).start()

    def send(self, attempt: Try, report: Report, *, block_until: float | None) -> None:
        """Sends a try, and reports its outcome from any thread. It blocks at most until the given time."""
        large = len(attempt.request.body) > SMALL_BYTES
        if block_until is None or large or not (connection := self._take_idle(attempt.heard_since)):
            self._in_background(partial(self._post, attempt), report)
            return
        attempt.connected = True
        try:
            connection.send(attempt.request, attempt.give_up_at)
            reply = connection.receive(attempt.request, block_until)
        except TimeoutError:
            rest = partial(self._finish, connection, attempt.request, attempt.give_up_at, is_sent=True)
            if not self._in_background(rest, report):
                connection.close()
        except FAILURES as failure:
            self._fail(connection)
            report(lost_to(failure))
        else:
            self._give_back(connection)  # outside the try, whose handlers would go on using it
            report(reply)

    def ping(self, report: Report) -> None:
        """Pings over each idle connection, or opens one if there is none."""
        self._pings.put(report)

    def close(self) -> None:
        self._size = 0
        self._pings.put(None)
        while connection := self._take_idle():
            connection.close()

    def _keep_connected(self) -> None:
        """Pings when asked, and at intervals, until the pool is closed.

        This thread outlasts each ping because a thread holds a lock of OpenSSL as it ends. A child that was forked just
        then, right after the client's constructor, would wait for that lock for ever.
        """
        while True:
            try:
                report = self._pings.get(timeout=PING_INTERVAL_SECONDS)
            except queue.Empty:
                report = ignore
            if report is None or self._process != current_process():
                return
            report(_outcome_of(self._ping_all))

    def _in_background(self, work: Callable[[], Reply | Lost], report: Report) -> bool:
        def run() -> None:
            self._running.add(work)
            try:
                report(_outcome_of(work))
            finally:
                self._running.discard(work)

        if len(self._running) >= MAX_THREADS:
            report(Lost(f"{MAX_THREADS} earlier tries are still waiting for it"))
            return False
        threading.Thread(target=run, name="lately-try", daemon=True).start()
        return True

    def _post(self, attempt: Try) -> Reply | Lost:
        if not (connection := self._take_idle(attempt.heard_since)):
            connection = Connection(self._nodes, self._node, attempt.give_up_at)
            if attempt.heard_since and (replaced := self._take_idle(oldest=True)):
                replaced.close()  # so that slow replies don't grow the pool
        if not attempt.wanted:
            self._give_back(connection)
            return Lost("the call was over before the connection was open")
        attempt.connected = True
        return self._finish(connection, attempt.request, attempt.give_up_at)

    def _ping_all(self) -> Reply:
        for _ in range(max(1, len(self._idle))):
            deadline = time.monotonic() + CONNECT_SECONDS
            connection = self._take_idle(oldest=True) or Connection(self._nodes, self._node, deadline)
            reply = self._finish(connection, PING, deadline)
        return reply

    def _finish(self, connection: Connection, request: Request, deadline: float, *, is_sent: bool = False) -> Reply:
        """Sends the request unless that is done, and reads the reply. Any failure closes the connection."""
        try:
            if not is_sent:
                connection.send(request, deadline)
            reply = connection.receive(request, deadline)
        except FAILURES:
            self._fail(connection)
            raise
        self._give_back(connection)
        return reply

    def _fail(self, connection: Connection) -> None:
        """Closes a connection, and the idle ones that have been unheard since it was asked. They may have died too."""
        connection.close()
        while other := self._take_idle(oldest=True):
            if other.heard_at >= connection.asked_at:
                self._idle.appendleft(other)
                return
            other.close()

    def _take_idle(self, heard_since: float = 0.0, *, oldest: bool = False) -> Connection | None:
        while self._process == current_process():  # gevent's threads live on in a forked child
            try:
                connection = self._idle.popleft() if oldest else self._idle.pop()
            except IndexError:
                return None
            if connection.heard_at < heard_since:
                self._idle.append(connection)
                return None
            if connection.is_open():
                return connection
            connection.close()
        return None

    def _give_back(self, connection: Connection) -> None:
        if connection.reusable and len(self._idle) < self._size:
            self._idle.append(connection)
        else:
            connection.close()


def ignore(_: Reply | Lost) -> None:
    """Is the Report of a ping that nobody waits for."""


def _outcome_of(work: Callable[[], Reply | Lost]) -> Reply | Lost:
    try:
        return work()
    except Exception as failure:  # if this thread just died, the call would wait, and then blame the node
        return lost_to(failure)
