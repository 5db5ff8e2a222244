"""The client of Lately, a store for windowed questions about one entity.

    client = lately.Client(["n1:7400", "n2:7400", "n3:7400"])
    attempts = client.check("checkout", event)["attempts_1m"]

`lately.aio.Client` is the same for asyncio.
"""

from ._blocking import Client
from ._types import (
    Answers,
    Cause,
    CheckResult,
    Error,
    Event,
    Explanation,
    Item,
    Question,
    Read,
    Result,
    Save,
    Served,
    Value,
)

__all__ = [
    "Answers",
    "Cause",
    "CheckResult",
    "Client",
    "Error",
    "Event",
    "Explanation",
    "Item",
    "Question",
    "Read",
    "Result",
    "Save",
    "Served",
    "Value",
]
