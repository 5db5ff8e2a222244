"""The client for asyncio."""

import asyncio
import os
import ssl
from collections.abc import AsyncIterator, Coroutine, Iterable, Mapping, Sequence
from typing import Any, Self, TypeVar

from ._aiopool import Pool
from ._calls import PING, Call, Lost, Record, Reply
from ._checks import Ask, Batch, Check
from ._nodes import CONNECT_SECONDS, PING_INTERVAL_SECONDS, Nodes
from ._process import current_process
from ._tries import Tries, Try
from ._types import Answers, CheckResult, Event, Question, Read, Result, Save

__all__ = ["Client"]

T = TypeVar("T")


class _Connections:
    """The connections of one event loop in one process, and the tasks that use them."""

    def __init__(self, nodes: Nodes, size: int) -> None:
        self._loop = asyncio.get_running_loop()
        self._pools = {node.addr: Pool(nodes, node, size) for node in nodes.all}
        self._tasks: set[asyncio.Task[Any]] = set()  # the loop keeps only weak references
        self._next_ping = self._loop.call_later(PING_INTERVAL_SECONDS, self.ping)
        self._lifetime = self._close_at_shutdown()
        self._start(self._begin_lifetime())

    def send(self, attempt: Try) -> "asyncio.Task[Reply | Lost]":
        return self._start(self._pools[attempt.node.addr].send(attempt))

    def ping(self) -> "list[asyncio.Task[Reply | Lost]]":
        """Opens a connection to each address that lacks one, and schedules the next ping."""
        self._next_ping.cancel()
        self._next_ping = self._loop.call_later(PING_INTERVAL_SECONDS, self.ping)
        return [self._start(pool.exchange(PING, CONNECT_SECONDS)) for pool in self._pools.values()]

    async def close(self) -> None:
        self._next_ping.cancel()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for pool in self._pools.values():
            await pool.close()

    def abandon(self) -> None:
        """Leaves the sockets to the garbage collector, without a word to their event loop or their other ends."""
        self._next_ping.cancel()

    async def _close_at_shutdown(self) -> AsyncIterator[None]:
        """asyncio.run ends a loop's generators before the loop. No socket can be closed through a closed loop."""
        process = current_process()
        try:
            yield
        finally:
            if process == current_process():
                await self.close()

    async def _begin_lifetime(self) -> None:
        await anext(self._lifetime)

    def _start(self, work: Coroutine[None, None, T]) -> "asyncio.Task[T]":
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


class Client:
    """lately.Client for asyncio. Each event loop that uses it opens its own connections.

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
        self._process = current_process()
        self._by_loop: dict[asyncio.AbstractEventLoop, _Connections] = {}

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

    async def check_batch(
        self,
        name: str,
        events: Iterable[Event],
        *,
        read: Read = "primary",
        partial: bool = False,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> list[CheckResult]:
        """Runs a named check for each of many events, as lately.Client.check_batch does."""
        return await self._run(Batch(name, events, read, partial, request_id), timeout)

    async def ask(
        self,
        questions: Mapping[str, Question],
        event: Event | None = None,
        *,
        save: Save = "first",
        read: Read = "primary",
        partial: bool = False,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> Answers:
        """Answers questions, as lately.Client.ask does."""
        return await self._run(Ask(questions, event, save, read, partial, request_id), timeout)

    async def record(
        self, events: Iterable[Event], *, request_id: str | None = None, timeout: float | None = None
    ) -> list[Result]:
        """Saves events, as lately.Client.record does."""
        return await self._run(Record(events, request_id), timeout)

    async def close(self) -> None:
        """Closes the connections."""
        self._closed = True
        self._forget_inherited()
        while self._by_loop:
            loop, connections = self._by_loop.popitem()
            if loop is asyncio.get_running_loop():
                await connections.close()
            elif loop.is_running():
                asyncio.run_coroutine_threadsafe(connections.close(), loop)
            else:
                connections.abandon()

    async def __aenter__(self) -> Self:
        await self.connect()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _forget_inherited(self) -> None:
        if self._process == current_process():
            return
        if asyncio.get_running_loop() in self._by_loop:
            raise RuntimeError("this event loop is shared with the parent process: start a new one after a fork")
        while self._by_loop:
            self._by_loop.popitem()[1].abandon()
        self._nodes.note_new_process()
        self._process = current_process()

    def _own_connections(self) -> _Connections:
        if self._closed:
            raise RuntimeError("the client is closed")
        self._forget_inherited()
        loop = asyncio.get_running_loop()
        if loop not in self._by_loop:
            for other in list(self._by_loop):
                if other.is_closed() and (connections := self._by_loop.pop(other, None)):
                    connections.abandon()
            self._by_loop[loop] = _Connections(self._nodes, self._pool_size)
        return self._by_loop[loop]

    async def _run(self, call: Call[T], timeout: float | None) -> T:
        self._forget_inherited()
        if asyncio.get_running_loop() not in self._by_loop:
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
