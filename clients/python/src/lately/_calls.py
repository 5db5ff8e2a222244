"""What each call sends, and what it makes of the replies. There is no I/O here, so both clients share it."""

import itertools
import json
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from decimal import Decimal
from typing import Any, Generic, TypeVar

from ._events import plain_event
from ._lists import split
from ._types import Error, Event, Result

T = TypeVar("T")
Json = dict[str, Any]

SERVER_SHARE = 0.9
"""The part of a call's remaining time that the node gets, so that its reason for giving up arrives."""

FOLLOWS_HEADER = "Lately-Store-Follows"
STORE_HEADER = "Lately-Store"
"""Names a cluster. A node refuses a request that names another."""

NUMBER_HEADER = "Lately-Request-Number"
"""Comes back in the reply, which so proves which request it answers."""

UNATTRIBUTED = "the event is saved, but a try went unanswered, and that may have saved it or an earlier call may have"

MAX_REQUEST_ID = 128
"""As much of a request's ID as a node logs."""


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes
    events: Sequence[int]
    """The index of each event that this try is to save."""


PING = Request("GET", "/healthz", {}, b"", ())


@dataclass(frozen=True, slots=True)
class Reply:
    status: int
    body: bytes
    store: str | None
    """The STORE_HEADER, if it had one."""
    follows: bool = False
    """True if the call failed, although the node had accepted the request's name as an earlier one of its own."""


@dataclass(frozen=True, slots=True)
class Lost:
    """Why a try got no reply."""

    cause: object
    retryable: bool = True


class Call(ABC, Generic[T]):
    """One call, through all of its tries."""

    def __init__(self, path: str, saved_events: Sequence[Event], request_id: str | None) -> None:
        self._path = path
        self._headers = {"X-Request-ID": re.sub("[^ -~]", "?", request_id[:MAX_REQUEST_ID])} if request_id else {}
        self._results = [Result(str(event.get("id", "")), "unknown") for event in saved_events]
        self._error: Error | None = None
        self._fallback: T | None = None
        self._tries = 0
        self._lists = memoryview(b"")  # those that follow the last reply
        self._unattributed: set[int] = set()  # the events whose duplicate may be the work of another of the tries

    @abstractmethod
    def _members(self, events: Sequence[int]) -> Json:
        ...

    @abstractmethod
    def _read(self, events: Sequence[int], reply: Json) -> None:
        ...

    @abstractmethod
    def _value(self) -> T:
        ...

    def request(self, seconds_left: float) -> Request:
        """Returns the next try's request."""
        self._tries += 1
        unknown = [index for index, result in enumerate(self._results) if result.status == "unknown"]
        timeout_ms = max(1, round(seconds_left * SERVER_SHARE * 1000))
        body = _encoder.encode(self._members(unknown) | {"timeout_ms": timeout_ms})
        headers = self._headers | {NUMBER_HEADER: str(next(_request_numbers))}
        return Request("POST", self._path, headers, body.encode(), unknown)

    def replied(self, addr: str, request: Request, reply: Reply) -> bool:
        """Reads a reply, and returns whether the call is over."""
        try:
            text, self._lists = split(reply.body)
            members = _decoder.decode(text)
            self._error = None if reply.status == 200 else parse_error(members["error"])
            self._read(request.events, members)
        except (ValueError, LookupError, TypeError, AttributeError):  # such as a proxy's own page
            retryable = not 300 <= reply.status < 500 or reply.status == 429
            return self.lost(addr, Lost(f"HTTP {reply.status} with {reply.body[:100]!r}", retryable))
        return self._error is None or not self._error.retryable

    def lost(self, addr: str, lost: Lost) -> bool:
        """Notes why a try got no reply, and returns whether the call is over."""
        self._error = Error("unavailable", f"{addr}: {lost.cause}", lost.retryable)
        return not lost.retryable

    def has_failed(self) -> bool:
        return self._error is not None

    def is_whole(self) -> bool:
        """Returns whether the last reply has all that was asked. A gateway answers a partial check with no cluster."""
        return self._error is None and all(result.ok for result in self._results)

    def is_stale(self) -> bool:
        """Returns whether the last reply lacks values because its node reached no fresh copy. Another node may."""
        return False

    def keep_as_fallback(self) -> None:
        """Has the call return the last reply's value if its later tries fail."""
        self._fallback = self._value()

    def outcome(self) -> T:
        """Returns the call's value, or raises its Error."""
        error = self._error or next((result.error for result in self._results if result.status == "rejected"), None)
        if error is None:
            return self._value()
        if self._fallback is not None:
            return self._fallback
        results = [r if r.ok or r.error else replace(r, error=error) for r in self._reported()]
        raise Error(error.code, error.message, error.retryable, results, error.entities)

    def _reported(self) -> list[Result]:
        """Returns the results for the caller. An unattributed event is durable, so it doesn't fail the call."""
        results = self._results.copy()
        for index in self._unattributed:
            results[index] = replace(results[index], status="unknown", error=Error("unavailable", UNATTRIBUTED, True))
        return results

    def _beside_answers(self) -> Result:
        """Returns the result of a check that has answers. An unattributed event is durable, and may be this call's."""
        return replace(self._results[0], status="saved") if self._unattributed else self._results[0]

    def _settle(self, index: int, reply: Json) -> None:
        if index in self._unattributed and reply["status"] == "saved":
            self._unattributed.remove(index)
        elif self._results[index].status not in ("unknown", "pending"):
            return
        if reply["status"] == "duplicate" and self._tries > 1:
            self._unattributed.add(index)
        self._results[index] = Result(
            id=reply["id"],
            status=reply["status"],
            error=parse_error(reply["error"]) if "error" in reply else None,
            saved_for=tuple(reply.get("saved_for", ())),
            may_count=reply.get("may_count", False) or (reply["status"] == "rejected" and self._tries > 1),
            too_long=tuple(reply.get("too_long", ())),
            not_saved_for=tuple(reply.get("not_saved_for", ())),
        )


class Record(Call[list[Result]]):
    """Saves events. Each try sends those that are still unknown."""

    def __init__(self, events: Iterable[Event], request_id: str | None) -> None:
        self._events = [plain_event(event) for event in events]
        super().__init__("/v1/events", self._events, request_id)

    def _members(self, events: Sequence[int]) -> Json:
        return {"events": [self._events[index] for index in events]}

    def _read(self, events: Sequence[int], reply: Json) -> None:
        if self._error is None or "results" in reply:
            for index, result in zip(events, reply["results"], strict=True):
                self._settle(index, result)

    def _value(self) -> list[Result]:
        return self._reported()


def parse_error(reply: Json) -> Error:
    return Error(reply["code"], reply["message"], reply["retryable"], entities=tuple(reply.get("entities", ())))


_request_numbers = itertools.count(1)
_encoder = json.JSONEncoder(allow_nan=False, separators=(",", ":"))
_decoder = json.JSONDecoder(parse_float=Decimal)
