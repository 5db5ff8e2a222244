"""The long lists that follow a reply's JSON, as columns. Each is decoded only when it is read."""

import struct
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Context, Decimal
from itertools import compress, repeat
from operator import truediv
from typing import Any

_EXACT = Context(prec=20)


def split(body: bytes) -> tuple[str, memoryview]:
    """Returns a reply's JSON, and the lists that follow it."""
    end = body.find(b"\0")
    if end < 0:
        return body.decode(), memoryview(b"")
    return body[:end].decode(), memoryview(body)[end:][1:]


@dataclass(frozen=True, slots=True)
class UnreadList:
    description: dict[str, Any]
    data: memoryview

    def columns(self) -> dict[str, list[Any]]:
        columns = self._columns()
        for name, row in self._gaps():
            columns[name][row] = None
        return columns

    def items(self) -> list[dict[str, Any]]:
        columns = self._columns()
        # Copying a dict that has its keys is faster than building one.
        blank: dict[str, Any] = dict.fromkeys(columns)
        items = [blank.copy() for _ in columns["time"]]
        for name, column in columns.items():
            for item, value in zip(items, column, strict=True):
                item[name] = value
        for name, row in self._gaps():
            del items[row][name]
        return items

    def _columns(self) -> dict[str, list[Any]]:
        columns = {column["name"]: self._values(column) for column in self.description["columns"]}
        columns["time"] = list(map(datetime.fromtimestamp, map(truediv, columns["time"], repeat(1000)), repeat(UTC)))
        return columns

    def _values(self, column: dict[str, Any]) -> list[Any]:
        data = self._slice(column["at"], column["bytes"])
        if column["type"] in ("string", "number"):
            texts = str(data[:-1], "utf-8", "replace").split("\0")
            if column["type"] == "string":
                return texts
            return [Decimal(text) for text in texts]
        numbers = struct.unpack(f"<{self.description['count']}{'?' if column['type'] == 'bool' else 'q'}", data)
        if column["type"] != "decimal":
            return list(numbers)
        # As in JSON, each ends in no zero but the first after its point. These operands' exponents see to that.
        if column["places"] == 0:
            return list(map(_EXACT.multiply, numbers, repeat(Decimal("1.0"))))
        return list(map(_EXACT.divide, numbers, repeat(Decimal(f"{10 ** (column['places'] - 1)}E1"))))

    def _gaps(self) -> Iterator[tuple[str, int]]:
        """Yields the name and the row of each field that is absent."""
        count = self.description["count"]
        for column in self.description["columns"]:
            if "absent_at" in column:
                yield from zip(repeat(column["name"]), compress(range(count), self._slice(column["absent_at"], count)))

    def _slice(self, start: int, size: int) -> memoryview:
        return self.data[start:][:size]


def read(values: dict[str, Any], name: str) -> Any:
    """Returns one of a reply's values, and keeps a list's items in its place."""
    value = values[name]
    if type(value) is UnreadList:
        value = values[name] = value.items()
    return value


def columns_of(items: Sequence[Mapping[str, Any]]) -> dict[str, list[Any]]:
    names = dict.fromkeys(["time", *(name for item in items for name in item)])
    return {name: [item.get(name) for item in items] for name in names}


class ValuesSlot:
    """Stands in for the slot of Answers.values, so that whoever takes the whole mapping gets a plain one."""

    def __init__(self, slot: Any) -> None:
        self.unread = slot.__get__
        """Returns the values of some Answers, among which lists may be unread."""
        self._set = slot.__set__

    def __get__(self, answers: object, _owner: object = None) -> Any:
        if answers is None:
            return self
        values = self.unread(answers)
        if UnreadList in map(type, values.values()):
            for name in values:
                read(values, name)
        return values

    def __set__(self, answers: object, values: object) -> None:
        self._set(answers, values)
