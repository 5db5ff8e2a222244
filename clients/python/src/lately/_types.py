"""What callers give and get."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from decimal import Decimal
from types import EllipsisType
from typing import Any, Literal, TypeAlias

from ._lists import UnreadList, ValuesSlot, columns_of, read

Event: TypeAlias = Mapping[str, object]
"""An event's "id", "time" and fields: each a str, int, float, bool, Decimal, UUID, or datetime with a zone.

A field of the type list takes a list. NumPy's scalars are accepted too.
None, NaN, pandas.NA and NaT mean that the field is absent.
"""

Item: TypeAlias = Mapping[str, str | int | Decimal | datetime]
"""One event of a sequence: its "time" and those of its fields that it had."""

Value: TypeAlias = bool | int | Decimal | str | datetime | list[Item] | None
"""A value of a check. One from a decimal or float field is a Decimal, even when it is whole, and so is a mean."""

Save: TypeAlias = Literal["first", "after", "no"]
"""When a check saves its event. With "after" the values count it, and the call doesn't wait for it to be durable."""

Read: TypeAlias = Literal["primary", "primary_only", "any_fresh", "secondary"]
"""Which copies may answer, as in the HTTP interface. A secondary may be up to 2 seconds behind."""


class Error(Exception):
    """A refusal or a failure. The codes are those of the HTTP interface."""

    def __init__(
        self, code: str, message: str, retryable: bool, results: "Sequence[Result]" = (), entities: Sequence[str] = ()
    ) -> None:
        super().__init__(code, message, retryable, results, entities)
        self.code = code
        self.message = message
        self.retryable = retryable
        self.results = results
        """What became of each event that the failed call was to save."""
        self.entities = entities
        """With the code "hot_key", the types of the check's entities whose keys are hot, such as "card"."""

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@dataclass(frozen=True, slots=True)
class Result:
    """What became of one event.

    One that is "unknown" may count. One that is "pending" was taken by a check with save="after", and isn't durable
    yet. Either is settled by sending it again with the same ID.
    """

    id: str
    status: Literal["saved", "duplicate", "pending", "rejected", "unknown"]
    error: Error | None = None
    saved_for: Sequence[str] = ()
    """The entity types that do hold a rejected event."""
    may_count: bool = False
    """An earlier try of a rejected event may have been saved."""
    too_long: Sequence[str] = ()
    """The fields of a check's event whose strings are too long to be stored."""
    not_saved_for: Sequence[str] = ()
    """The entities and objects that need those fields, and so go without the event."""

    @property
    def ok(self) -> bool:
        """Whether the event is durable and counted."""
        return self.status in ("saved", "duplicate")


@dataclass(frozen=True, slots=True)
class Served:
    """The copy that answered, and its place in the shard's log."""

    role: Literal["primary", "secondary", "quorum"]
    node: str
    shard: int
    epoch: int
    position: int
    staleness: timedelta
    may_miss_concurrent: bool
    refusing_writes: bool


@dataclass(frozen=True, slots=True)
class Explanation:
    """Where one value of a check came from."""

    from_: datetime
    """The start of its window, rounded down to a bucket."""
    until: datetime | None
    """The end of its window, if the value is defined with "ago"."""
    served: Served
    took: timedelta
    """From the start of the check until this answer reached the node or gateway that was called. Zero from ask."""


@dataclass(frozen=True, slots=True)
class Question:
    """A question about one entity, with the options of the HTTP interface. A duration may be text, such as "1h"."""

    entity: str
    key: str | int | Sequence[str | int]
    """A sequence, if the entity's key has several fields."""
    object: str | None = None
    """Left out only when seen asks about the entity itself."""
    window: str | timedelta | None = None
    since: datetime | None = None
    until: datetime | None = None
    ago: str | timedelta | None = None
    last: int | None = None
    skip: int | None = None
    member: str | int | float | Decimal | EllipsisType = ...
    seen: Literal["first", "last"] | None = None
    exclude_event: bool = False


@dataclass(frozen=True, slots=True, kw_only=True)
class Cause:
    """A doubt, for programs. The manual's page on gaps has each code's cause and cure."""

    code: str
    source: str
    """A stream's name, an object such as "card.spend", a shard such as "shard 7", or "check"."""
    from_: datetime | None
    """With until, the period that is in doubt. None leaves that end open."""
    until: datetime | None


@dataclass(frozen=True, slots=True, kw_only=True)
class Answers:
    """The values that a call asked for, by name.

    A value is None if the event lacks its key or member, for the extreme of nothing, and for what was never seen.
    """

    values: Mapping[str, Value]
    trusted: bool = False
    """Every value was answered, is complete, and has no flag."""
    doubts: Mapping[str, str] = field(default_factory=dict)
    """The reason for each value that keeps the answers from being trusted."""
    causes: Mapping[str, Cause] = field(default_factory=dict)
    """The code, the source and the period of each doubt."""
    incomplete: Mapping[str, str]
    """The reason for each value that may be inexact."""
    errors: Mapping[str, Error]
    """The values that a partial check could not answer."""
    staleness: timedelta
    """How far behind any value may be. It is zero unless secondaries answered."""
    by_quorum: bool
    """A majority of some shard's copies answered in place of its primary."""
    may_miss_concurrent: bool
    """The values may lack attempts that raced with this check, because a primary has just failed."""
    refusing_writes: bool
    """A shard that answered is turning events away, so its counts may lack some that were sent."""
    stream_lag: timedelta | None
    """How far behind the slowest stream is, if the cluster consumes any."""
    result: Result | None
    """What became of the event, if it was to be saved."""
    explain: Mapping[str, Explanation] = field(default_factory=dict)
    """With explain=True or from ask, where each value came from. It lacks those for which no node was asked."""

    def __getitem__(self, name: str) -> Value:
        """Returns a value. Raises its Error if it wasn't answered, and KeyError if the check has no such value."""
        value: Value = read(self._values_with(name), name)
        return value

    def _values_with(self, name: str) -> dict[str, Any]:
        if name in self.errors:
            raise self.errors[name]
        values: dict[str, Any] = _values_slot.unread(self)
        return values

    def number(self, name: str) -> int | Decimal | None:
        """Returns a value that is a number, such as that of a counter or a set."""
        value = self[name]
        if value is None or (isinstance(value, int | Decimal) and not isinstance(value, bool)):
            return value
        raise TypeError(f"{name} is not a number")

    def boolean(self, name: str) -> bool | None:
        """Returns the value of a condition, which is None if its inputs leave it open."""
        value = self[name]
        if value is None or isinstance(value, bool):
            return value
        raise TypeError(f"{name} is not a bool")

    def string(self, name: str) -> str | None:
        """Returns the value of an expression that gives a string, such as a reason."""
        value = self[name]
        if value is None or isinstance(value, str):
            return value
        raise TypeError(f"{name} is not a string")

    def time(self, name: str) -> datetime | None:
        """Returns when something was seen."""
        value = self[name]
        if value is None or isinstance(value, datetime):
            return value
        raise TypeError(f"{name} is not a time")

    def items(self, name: str) -> list[Item] | None:
        """Returns a sequence's items, newest first."""
        value = self[name]
        if value is None or isinstance(value, list):
            return value
        raise TypeError(f"{name} is not a sequence")

    def columns(self, name: str) -> dict[str, list[Any]] | None:
        """Returns a sequence's items as a list for "time" and for each field that any has, in which None is absent.

        For a long sequence that is faster than items. A data frame can be made from it.
        """
        value = self._values_with(name)[name]
        if type(value) is UnreadList:
            return value.columns()
        items = self.items(name)
        return None if items is None else columns_of(items)


_values_slot = ValuesSlot(vars(Answers)["values"])
Answers.values = _values_slot  # type: ignore[assignment, misc]


@dataclass(frozen=True, slots=True, kw_only=True)
class CheckResult(Answers):
    """The values of a named check."""

    schema_version: int
    at: datetime
    """The cluster's clock when it answered."""
    shadow: Answers | None = None
    """The values that the schema marks as shadow, if there are any. Their doubts and errors are theirs alone."""
