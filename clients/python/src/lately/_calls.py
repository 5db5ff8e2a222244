"""What each call sends, and what it makes of the replies. There is no I/O here, so both clients share it."""

import json
from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import replace
from datetime import datetime, timedelta
from decimal import Decimal
from typing import Any, Generic, SupportsIndex, TypeVar
from urllib.parse import quote
from uuid import UUID

from ._nodes import Attempt
from ._types import CheckResult, Error, Event, Read, Result, Save, Value

T = TypeVar("T")
Json = dict[str, Any]

SERVER_SHARE = 0.9
"""The part of a try's time that the node gets, so that its reason for giving up arrives."""


class Call(ABC, Generic[T]):
    """One call, through all of its tries."""

    def __init__(self, path: str, saved_events: list[Event]) -> None:
        self.path = path
        self._results = [Result(str(event.get("id", "")), "unknown") for event in saved_events]
        self._error: Error | None = None
        self._tries = 0

    @abstractmethod
    def _request(self) -> Json:
        ...

    @abstractmethod
    def _take(self, reply: Json) -> None:
        ...

    @abstractmethod
    def _value(self) -> T:
        ...

    def body(self, attempt: Attempt) -> bytes:
        self._tries += 1
        timeout_ms = max(1, int(attempt.timeout * SERVER_SHARE * 1000))
        return _encoder.encode(self._request() | {"timeout_ms": timeout_ms}).encode()

    def replied(self, attempt: Attempt, status: int, body: bytes) -> bool:
        """Takes a reply, and returns whether the call is over."""
        try:
            reply = _decoder.decode(body.decode())
            self._error = None if status == 200 else _error(reply["error"])
            self._take(reply)
        except (ValueError, LookupError, TypeError, AttributeError):  # such as a proxy's own page
            cause = f"HTTP {status} with {body[:100]!r}"
            return self.lost(attempt, cause, retryable=not 300 <= status < 500 or status == 429)
        over = self._error is None or not self._error.retryable
        attempt.node.note(served=over)
        return over

    def lost(self, attempt: Attempt, cause: object, *, retryable: bool) -> bool:
        """Takes the reason that a try got no reply, and returns whether the call is over."""
        attempt.node.note(served=False)
        self._error = Error("unavailable", f"{attempt.node.addr}: {cause}", retryable)
        return not retryable

    def outcome(self) -> T:
        """Returns the call's value, or raises its Error."""
        error = self._error or next((result.error for result in self._results if result.status == "rejected"), None)
        if error is None:
            return self._value()
        results = [r if r.ok or r.error else replace(r, error=error) for r in self._results]
        raise Error(error.code, error.message, error.retryable, results)

    def _settle(self, index: int, reply: Json) -> None:
        if self._results[index].status not in ("unknown", "pending"):
            return
        self._results[index] = Result(
            id=reply["id"],
            status=reply["status"],
            error=_error(reply["error"]) if "error" in reply else None,
            saved_for=tuple(reply.get("saved_for", ())),
            may_count=reply.get("may_count", False) or (reply["status"] == "rejected" and self._tries > 1),
        )


class Record(Call[list[Result]]):
    """Saves events. Each try sends those that are still unknown."""

    def __init__(self, events: Iterable[Event]) -> None:
        self._events: list[Event] = [dict(event) for event in events]  # a retry must send the same
        super().__init__("/v1/events", self._events)

    def _undecided(self) -> list[int]:
        return [index for index, result in enumerate(self._results) if result.status == "unknown"]

    def _request(self) -> Json:
        return {"events": [self._events[index] for index in self._undecided()]}

    def _take(self, reply: Json) -> None:
        if self._error is None or "results" in reply:
            for index, result in zip(self._undecided(), reply["results"], strict=True):
                self._settle(index, result)

    def _value(self) -> list[Result]:
        return self._results


class Check(Call[CheckResult]):
    """Runs a named check."""

    def __init__(self, name: str, event: Event, save: Save, read: Read, partial: bool) -> None:
        super().__init__("/v1/checks/" + quote(name, safe=""), [] if save == "no" else [event])
        self._options = {"event": dict(event), "save": save, "read": read, "partial": partial}

    def _request(self) -> Json:
        return self._options

    def _take(self, reply: Json) -> None:
        if "result" in reply:
            self._settle(0, reply["result"])
        if "values" in reply:  # with save="after" they come even if the event is unknown, and don't wait for it
            self._error = None
        if self._error is None:
            self._checked = CheckResult(
                values={name: _value(value) for name, value in reply["values"].items()},
                incomplete=reply["incomplete"],
                errors={name: _error(error) for name, error in reply.get("errors", {}).items()},
                schema_version=reply["schema_version"],
                at=datetime.fromisoformat(reply["at"]),
                staleness=timedelta(milliseconds=reply.get("staleness_ms", 0)),
                by_quorum=reply.get("role") == "quorum",
                refusing_writes=reply.get("refusing_writes", False),
                stream_lag=timedelta(milliseconds=reply["stream_lag_ms"]) if "stream_lag_ms" in reply else None,
                result=self._results[0] if self._results else None,
            )

    def _value(self) -> CheckResult:
        return self._checked


def _error(reply: Json) -> Error:
    return Error(reply["code"], reply["message"], reply["retryable"])


def _value(value: int | Decimal | str | list[Any] | None) -> Value:
    if isinstance(value, str):
        return datetime.fromisoformat(value)
    if isinstance(value, list):
        for item in value:
            item["time"] = datetime.fromisoformat(item["time"])
    return value


def _as_json(value: object) -> str | int:
    if isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, SupportsIndex):  # such as NumPy's integers
        return value.__index__()
    raise TypeError(f"an event can't hold a {type(value).__name__}")


_encoder = json.JSONEncoder(default=_as_json, allow_nan=False, separators=(",", ":"))
_decoder = json.JSONDecoder(parse_float=Decimal)
