"""The checkout example gives each kind of reply the verdict that the manual names."""

import runpy
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import ScriptedNode

import lately

judge = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "checkout.py"))["judge"]

SAVED = 200, {"results": [{"id": "o1", "status": "saved"}]}


def answered(attempts: int | None, trusted: bool, status: str = "pending") -> tuple[int, dict[str, Any]]:
    reply = {"values": {"attempts_1m": attempts}, "incomplete": {}, "trusted": trusted, "schema_version": 1}
    return 200, reply | {"at": "2027-01-05T10:00:00Z", "result": {"id": "o1", "status": status}}


def failed(status: int, code: str) -> tuple[int, dict[str, Any]]:
    return status, {"error": {"code": code, "message": "no", "retryable": False}}


@pytest.mark.parametrize(
    "reply, cents, verdict, resends",
    [
        (answered(10, True), 45000, "approve", False),
        (answered(11, True), 100, "decline", False),
        (answered(11, False), 100, "decline", False),
        (answered(1, False), 100, "approve", False),
        (answered(1, False), 45000, "challenge", False),
        (answered(None, True), 100, "challenge", False),
        (answered(1, True, "unknown"), 45000, "approve", True),
        (failed(400, "invalid"), 100, "challenge", False),
        (failed(429, "hot_key"), 100, "decline", True),
    ],
)
def test_verdict(scripted: Callable[..., ScriptedNode], reply: Any, cents: int, verdict: str, resends: bool) -> None:
    node = scripted(reply, SAVED)
    with lately.Client([node.addr]) as client, ThreadPoolExecutor(1) as later:
        assert judge(client, later, "o1", "c1", cents, timeout=60) == verdict
    check, *others = node.requests
    assert [request["events"] for request in others] == ([[check["event"]]] if resends else [])


def test_an_outage_gets_the_fallback(monkeypatch: pytest.MonkeyPatch, scripted: Callable[..., ScriptedNode]) -> None:
    def unavailable(*_: Any, **__: Any) -> None:
        raise lately.Error("unavailable", "no primary", True)

    node = scripted(SAVED)
    monkeypatch.setattr(lately.Client, "check", unavailable)
    with lately.Client([node.addr]) as client, ThreadPoolExecutor(1) as later:
        assert [judge(client, later, "o1", "c1", cents) for cents in (100, 45000)] == ["approve", "challenge"]
    assert len(node.requests) == 2
