"""Turns a caller's event into values that JSON can hold."""

import math
import sys
from collections.abc import Mapping
from datetime import datetime
from decimal import Decimal
from typing import Any, SupportsIndex
from uuid import UUID

from ._types import Event

_PLAIN_TYPES = frozenset({str, int, bool, type(None)})


def plain_event(event: Event) -> dict[str, object]:
    """Returns a copy of the event for sending. Raises TypeError or ValueError, naming the field, if there is none."""
    if not hasattr(event, "keys"):
        raise TypeError(
            f"an event must map field names to values, and this is a {type(event).__name__}"
            ' (record takes a list of events, such as a data frame\'s to_dict("records"))'
        )
    plain: dict[str, object] = dict(event)
    for field, value in plain.items():
        if type(value) not in _PLAIN_TYPES and not (type(value) is float and math.isfinite(value)):
            plain[field] = _plain(field, value)
    return plain


def _plain(field: str, value: object) -> object:
    if value is None or isinstance(value, str | int):
        return value
    if isinstance(value, float | Decimal):
        return _plain_fraction(field, value)
    if _is_pandas_gap(value):  # before datetime, since NaT is one
        return None
    if isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, Mapping):
        return {name: _plain(field, member) for name, member in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(field, member) for member in value]
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.generic | numpy.ndarray):
        return _plain_numpy(field, value, numpy)
    if isinstance(value, SupportsIndex):
        return value.__index__()
    raise _unsupported(field, value)


def _plain_fraction(field: str, value: float | Decimal) -> int | float | str | None:
    if math.isnan(value):  # a data frame's mark for a gap
        return None
    if math.isinf(value):
        raise ValueError(f"field {field!r}: {value} is not a finite number")
    if not isinstance(value, Decimal):
        return value
    if -(2**63) <= value < 2**63 and value == int(value):  # as text, 4021.00 would be another key than 4021
        return int(value)
    return format(value, "f")


def _is_pandas_gap(value: object) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and (value is pandas.NA or value is pandas.NaT)


def _plain_numpy(field: str, value: Any, numpy: Any) -> object:
    if value.ndim > 0:
        return [_plain(field, member) for member in value]
    if value.dtype.kind in "biu":
        return value.item()
    if value.dtype.kind == "f":
        if math.isfinite(value) and value.itemsize < 8 and abs(value) >= 2 ** (numpy.finfo(value.dtype).nmant + 1):
            raise ValueError(
                f"field {field!r}: a {value.dtype} as large as {value} may have been rounded, which would merge keys;"
                " read the column as text, int64 or float64"
            )
        return _plain_fraction(field, float(str(value)))  # float() alone makes a float32's 19.99 19.9899997...
    if value.dtype.kind in "mM" and numpy.isnat(value):
        return None
    raise _unsupported(field, value)


def _unsupported(field: str, value: object) -> TypeError:
    return TypeError(
        f"field {field!r}: an event can't hold a {type(value).__name__};"
        " give a str, int, float, bool, Decimal, UUID, or datetime with a zone"
    )
