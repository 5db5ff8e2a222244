"""The client for asyncio. It needs aiohttp, which the extra "asyncio" installs."""

import asyncio
import os
import ssl
from collections.abc import Iterable, Sequence
from typing import Self, TypeVar

import aiohttp

from ._calls import Call, Check, Record
from ._nodes import Attempt, Nodes
from ._types import CheckResult, Event, Read, Result, Save

__all__ = ["Client"]

T = TypeVar("T")


class Client:
    """lately.Client for asyncio. Make it inside the event loop that will use it.

    Up to pool_size calls are in progress at each address, and further ones wait. If a call is cancelled, its events
    may be saved all the same.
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
        self._scheme = "https" if self._nodes.tls else "http"
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, limit_per_host=pool_size, ssl=self._nodes.tls or True),
            headers=self._nodes.headers,
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),  # each try has its own
        )

    async def check(
        self,
        name: str,
        event: Event,
        *,
        save: Save = "first",
        read: Read = "primary",
        partial: bool = False,
        timeout: float | None = None,
    ) -> CheckResult:
        """Runs a named check, as lately.Client.check does."""
        return await self._run(Check(name, event, save, read, partial), timeout)

    async def record(self, events: Iterable[Event], *, timeout: float | None = None) -> list[Result]:
        """Saves events, as lately.Client.record does."""
        return await self._run(Record(events), timeout)

    async def close(self) -> None:
        """Closes the connections."""
        await self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self, call: Call[T], timeout: float | None) -> T:
        for attempt in self._nodes.attempts(self._timeout if timeout is None else timeout):
            if attempt.pause:
                await asyncio.sleep(attempt.pause)
            try:
                over = call.replied(attempt, *await self._post(attempt, call.path, call.body(attempt)))
            except TimeoutError:
                over = call.lost(attempt, f"no reply within {attempt.timeout:.3f} s", retryable=True)
            except aiohttp.ClientError as failure:
                untrusted = isinstance(failure, aiohttp.ClientConnectorCertificateError)
                over = call.lost(attempt, failure, retryable=not untrusted)
            if over:
                break
        return call.outcome()

    async def _post(self, attempt: Attempt, path: str, body: bytes) -> tuple[int, bytes]:
        url = f"{self._scheme}://{attempt.node.addr}{path}"
        async with (
            asyncio.timeout(attempt.timeout),
            self._session.post(url, data=body, allow_redirects=False) as reply,
        ):
            return reply.status, await reply.read()
