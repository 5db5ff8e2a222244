"""The client for asyncio. It needs aiohttp, which the extra "asyncio" installs."""

import asyncio
import os
import ssl
import time
from collections.abc import Coroutine, Iterable, Sequence
from typing import Any, Self, TypeVar

import aiohttp

from ._calls import PING, STORE_HEADER, Call, Check, Lost, Record, Reply, Request
from ._nodes import CONNECT_SECONDS, PING_INTERVAL_SECONDS, Node, Nodes
from ._process import current_process
from ._tries import Tries, Try
from ._types import CheckResult, Event, Read, Result, Save

__all__ = ["Client"]

T = TypeVar("T")


class _Connector(aiohttp.TCPConnector):
    """A pool that a forked child leaves alone. Closing it there would end the parent's TLS sessions and polling."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self.process = current_process()
        super().__init__(limit=0, keepalive_timeout=3 * PING_INTERVAL_SECONDS, ssl=tls or True)

    def __del__(self, *_: Any) -> None:
        if self.process == current_process():
            super().__del__()


class _Connections:
    """One process's connections, and the tasks that use them."""

    def __init__(self, nodes: Nodes, size: int) -> None:
        self.loop = asyncio.get_running_loop()
        self.connector = _Connector(nodes.tls)
        self._nodes = nodes
        self._places = {node.addr: asyncio.Semaphore(size) for node in nodes.all}
        self._tasks: set[asyncio.Task[Any]] = set()  # the loop keeps only weak references
        self._session = aiohttp.ClientSession(
            connector=self.connector,
            headers=nodes.headers,
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),  # each exchange has its own
        )
        self._next_ping = self.loop.call_later(PING_INTERVAL_SECONDS, self.ping)

    def send(self, attempt: Try) -> "asyncio.Task[Reply | Lost]":
        return self._start(self._send(attempt))

    def ping(self) -> "list[asyncio.Task[Reply | Lost]]":
        """Opens a connection to each address that lacks one, and schedules the next ping."""
        self._next_ping.cancel()
        self._next_ping = self.loop.call_later(PING_INTERVAL_SECONDS, self.ping)
        return [self._start(self._exchange(node, PING, CONNECT_SECONDS)) for node in self._nodes.all]

    async def close(self) -> None:
        self._next_ping.cancel()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._session.close()

    def leave_to_parent(self) -> None:
        self._session.detach()

    def _start(self, work: Coroutine[None, None, T]) -> "asyncio.Task[T]":
        task = self.loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _send(self, attempt: Try) -> Reply | Lost:
        async with self._places[attempt.node.addr]:
            if not attempt.wanted:
                return Lost("the call is over")
            outcome = await self._exchange(attempt.node, attempt.request, attempt.give_up_at - time.monotonic())
        attempt.ended(outcome)
        return outcome

    async def _exchange(self, node: Node, request: Request, seconds: float) -> Reply | Lost:
        url = f"{'https' if self._nodes.tls else 'http'}://{node.addr}{request.path}"
        try:
            async with (
                asyncio.timeout(seconds),
                self._session.request(
                    request.method, url, headers=request.headers, data=request.body or None, allow_redirects=False
                ) as reply,
            ):
                return Reply(reply.status, await reply.read(), reply.headers.get(STORE_HEADER))
        except TimeoutError:
            return Lost(f"no reply within {seconds:.3f} s")
        except aiohttp.ClientError as failure:
            return Lost(failure, retryable=not isinstance(failure, aiohttp.ClientConnectorCertificateError))


class Client:
    """lately.Client for asyncio. It belongs to the first event loop that uses it in each process.

    Enter it with "async with", or await connect, at start-up. If a call is cancelled, its events may be saved all the
    same.
    """

    def __init__(
        self,
        addrs: Sequence[str],
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        tls: ssl.SSLContext | None = None,
        timeout: float = 2.0,
        pool_size: int = 256,
    ) -> None:
        self._nodes = Nodes(addrs, token, tls, ca)
        self._timeout = timeout
        self._pool_size = pool_size
        self._closed = False
        self._connections: _Connections | None = None

    async def connect(self) -> None:
        """Opens a connection to each address, as lately.Client.connect does."""
        await asyncio.gather(*self._own_connections().ping())

    async def check(
        self,
        name: str,
        event: Event,
        *,
        save: Save = "first",
        read: Read = "primary",
        partial: bool = False,
        explain: bool = False,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> CheckResult:
        """Runs a named check, as lately.Client.check does."""
        return await self._run(Check(name, event, save, read, partial, explain, request_id), timeout)

    async def record(
        self, events: Iterable[Event], *, request_id: str | None = None, timeout: float | None = None
    ) -> list[Result]:
        """Saves events, as lately.Client.record does."""
        return await self._run(Record(events, request_id), timeout)

    async def close(self) -> None:
        """Closes the connections."""
        self._closed = True
        self._forget_inherited()
        if self._connections:
            await self._connections.close()

    async def __aenter__(self) -> Self:
        await self.connect()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _forget_inherited(self) -> None:
        inherited = self._connections
        if inherited is None or inherited.connector.process == current_process():
            return
        if inherited.loop is asyncio.get_running_loop():
            raise RuntimeError("this event loop is shared with the parent process: start a new one after a fork")
        inherited.leave_to_parent()
        self._nodes.note_new_process()
        self._connections = None

    def _own_connections(self) -> _Connections:
        if self._closed:
            raise RuntimeError("the client is closed")
        self._forget_inherited()
        if self._connections is None:
            self._connections = _Connections(self._nodes, self._pool_size)
        return self._connections

    async def _run(self, call: Call[T], timeout: float | None) -> T:
        self._forget_inherited()
        if self._connections is None:
            self._own_connections().ping()
        in_flight: dict[asyncio.Task[Reply | Lost], Try] = {}
        with Tries(self._nodes, call, self._timeout if timeout is None else timeout) as tries:
            while not tries.over:
                connections = self._own_connections()
                if attempt := tries.start_due():
                    in_flight[connections.send(attempt)] = attempt
                if in_flight:
                    await asyncio.wait(in_flight, timeout=tries.wait_seconds(), return_when=asyncio.FIRST_COMPLETED)
                else:
                    await asyncio.sleep(tries.wait_seconds())
                done = next((task for task in in_flight if task.done() and not task.cancelled()), None)
                if done:
                    tries.ended(in_flight.pop(done), done.result())
                else:
                    tries.waited()
        return call.outcome()
