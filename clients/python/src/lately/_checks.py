"""The calls that ask questions."""

from abc import abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import fields
from datetime import datetime, timedelta
from typing import Any, TypeVar
from urllib.parse import quote

from ._calls import Call, Json, parse_error
from ._events import plain_event
from ._lists import UnreadList
from ._types import Answers, Cause, CheckResult, Event, Explanation, Question, Read, Result, Save, Served

A = TypeVar("A", bound=Answers)


class _Asking(Call[A]):
    """Asks questions, and perhaps saves an event."""

    def __init__(self, path: str, options: Json, request_id: str | None) -> None:
        saves = options["event"] is not None and options["save"] != "no"
        super().__init__(path, [options["event"]] if saves else [], request_id)
        self._options = options

    @abstractmethod
    def _parse(self, reply: Json, result: Result | None) -> A:
        ...

    def _members(self, events: Sequence[int]) -> Json:
        return self._options

    def _read(self, events: Sequence[int], reply: Json) -> None:
        if "result" in reply:
            self._settle(0, reply["result"])
        # With save="after" they come even if the event is unknown, and don't wait for it.
        if "values" in reply or "answers" in reply:
            self._error = None
        if self._error is None:
            self._answers = self._parse(reply, self._beside_answers() if self._results else None)

    def is_whole(self) -> bool:
        return super().is_whole() and not self._answers.errors

    def is_stale(self) -> bool:
        return self._error is None and _has_stale_value(self._answers)

    def _value(self) -> A:
        return self._answers


class Check(_Asking[CheckResult]):
    """Runs a named check."""

    def __init__(
        self, name: str, event: Event, save: Save, read: Read, partial: bool, explain: bool, request_id: str | None
    ) -> None:
        options = {"event": plain_event(event), "save": save, "read": read, "partial": partial}
        if explain:
            options["explain"] = True
        super().__init__("/v1/checks/" + quote(name, safe=""), options, request_id)

    def _parse(self, reply: Json, result: Result | None) -> CheckResult:
        return _check_result(reply, self._lists, result)


class Ask(_Asking[Answers]):
    """Asks the caller's own questions."""

    def __init__(
        self,
        questions: Mapping[str, Question],
        event: Event | None,
        save: Save,
        read: Read,
        partial: bool,
        request_id: str | None,
    ) -> None:
        if not questions:
            raise ValueError("there are no questions")
        self._names = list(questions)
        options: Json = {"save": save, "read": read, "partial": partial}
        options["event"] = None if event is None else plain_event(event)
        options["questions"] = [_plain_question(question) for question in questions.values()]
        super().__init__("/v1/check", options, request_id)

    def _parse(self, reply: Json, result: Result | None) -> Answers:
        everything = dict(zip(self._names, reply["answers"], strict=True))
        answered = {name: answer for name, answer in everything.items() if "error" not in answer}
        named: Json = {
            "values": {name: _content(answer) for name, answer in answered.items()},
            "incomplete": {name: answer["reason"] for name, answer in answered.items() if not answer["complete"]},
            "errors": {name: answer["error"] for name, answer in everything.items() if "error" in answer},
            "explain": {name: answer | {"took_ms": 0} for name, answer in answered.items()},
            "trusted": reply.get("trusted", False),
            "doubts": {self._names[int(index)]: doubt for index, doubt in reply.get("doubts", {}).items()},
            "causes": {self._names[int(index)]: cause for index, cause in reply.get("causes", {}).items()},
        }
        for answer in answered.values():
            for flag in ("staleness_ms", "stream_lag_ms", "may_miss_concurrent", "refusing_writes"):
                if answer["served"].get(flag, 0) > named.get(flag, 0):
                    named[flag] = answer["served"][flag]
            if answer["served"]["role"] == "quorum":
                named["role"] = "quorum"
        return Answers(**_answers(named, self._lists), result=result)


class Batch(Call[list[CheckResult]]):
    """Runs a named check for each of many events, and saves none."""

    def __init__(self, name: str, events: Iterable[Event], read: Read, partial: bool, request_id: str | None) -> None:
        super().__init__("/v1/batch", [], request_id)
        self._options = {"check": name, "events": list(map(plain_event, events)), "read": read, "partial": partial}

    def _members(self, events: Sequence[int]) -> Json:
        return self._options

    def _read(self, events: Sequence[int], reply: Json) -> None:
        if self._error is None:
            self._checked = [_check_result(checked, self._lists, None) for checked in reply["results"]]

    def is_whole(self) -> bool:
        return super().is_whole() and not any(checked.errors for checked in self._checked)

    def is_stale(self) -> bool:
        return self._error is None and any(map(_has_stale_value, self._checked))

    def _value(self) -> list[CheckResult]:
        return self._checked


def _has_stale_value(answers: Answers) -> bool:
    return any(error.code == "too_stale" for error in answers.errors.values())


def _plain_question(question: Question) -> Json:
    options = {field.name: getattr(question, field.name) for field in fields(question)}
    for name in ("window", "ago"):
        if isinstance(options[name], timedelta):
            options[name] = f"{options[name] // timedelta(milliseconds=1)}ms"
    if options["member"] is ...:  # None is sent and refused, or it would ask for the size of the set
        del options["member"]
    return plain_event(options)


def _content(answer: Json) -> Any:
    return answer["items" if "items" in answer else "time" if "time" in answer else "value"]


def _check_result(reply: Json, lists: memoryview, result: Result | None) -> CheckResult:
    at = datetime.fromisoformat(reply["at"])
    shadow = Answers(**_answers(reply["shadow"], lists), result=None) if "shadow" in reply else None
    return CheckResult(
        **_answers(reply, lists), shadow=shadow, result=result, schema_version=reply["schema_version"], at=at
    )


def _answers(reply: Json, lists: memoryview) -> Json:
    """Returns the fields of Answers, but for the result, from a named check's reply."""
    return {
        "values": _parsed(reply["values"], lists),
        "trusted": reply.get("trusted", False),
        "doubts": reply.get("doubts", {}),
        "causes": {name: _cause(cause) for name, cause in reply.get("causes", {}).items()},
        "incomplete": reply["incomplete"],
        "errors": {name: parse_error(error) for name, error in reply.get("errors", {}).items()},
        "staleness": timedelta(milliseconds=reply.get("staleness_ms", 0)),
        "by_quorum": reply.get("role") == "quorum",
        "may_miss_concurrent": reply.get("may_miss_concurrent", False),
        "refusing_writes": reply.get("refusing_writes", False),
        "stream_lag": timedelta(milliseconds=reply["stream_lag_ms"]) if "stream_lag_ms" in reply else None,
        "explain": {name: _explanation(value) for name, value in reply.get("explain", {}).items()},
    }


def _cause(reply: Json) -> Cause:
    from_, until = (datetime.fromisoformat(reply[end]) if end in reply else None for end in ("from", "until"))
    return Cause(code=reply["code"], source=reply["source"], from_=from_, until=until)


def _explanation(reply: Json) -> Explanation:
    served = reply["served"]
    return Explanation(
        from_=datetime.fromisoformat(reply["from"]),
        until=datetime.fromisoformat(reply["until"]) if "until" in reply else None,
        served=Served(
            role=served["role"],
            node=served["node"],
            shard=served["shard"],
            epoch=served["epoch"],
            position=served["position"],
            staleness=timedelta(milliseconds=served["staleness_ms"]),
            may_miss_concurrent=served.get("may_miss_concurrent", False),
            refusing_writes=served.get("refusing_writes", False),
        ),
        took=timedelta(milliseconds=float(reply["took_ms"])),
    )


def _parsed(values: Json, lists: memoryview) -> Json:
    """Parses the times, unwraps the strings and finds the long lists among a reply's values, in place."""
    for name, value in values.items():
        if type(value) is int:
            continue
        if type(value) is str:
            values[name] = datetime.fromisoformat(value)
        elif type(value) is dict:
            values[name] = value["string"] if "string" in value else UnreadList(value, lists)
        elif type(value) is list:
            for item in value:
                item["time"] = datetime.fromisoformat(item["time"])
    return values
