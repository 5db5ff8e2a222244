"""A signal's handler may raise at any line of a call. No later call may then get a wrong reply, or wait for ever."""

import itertools
import json
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import FrameType
from typing import Any

import pytest
from conftest import ScriptedNode

import lately
from lately._connection import Connection

NUMBER = "Lately-Request-Number"
REST = {"incomplete": {}, "schema_version": 1, "at": "2027-01-05T10:00:00Z"}


class Mirror(BaseHTTPRequestHandler):
    """Answers a check with its event's n. Like an earlier release, it doesn't number its replies."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["event"]
        body = json.dumps({"values": {"n": event["n"]}} | REST).encode()
        with suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


@pytest.fixture
def mirror() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Mirror) as node:
        threading.Thread(target=node.serve_forever, args=(0.01,)).start()
        yield f"127.0.0.1:{node.server_port}"
        node.shutdown()


def interrupt(call: Callable[[], object], step: int, exception: type[BaseException]) -> bool:
    """Raises at one of the call's lines or returns in the client, and reports whether the call had so many."""
    steps = itertools.count()

    def trace(frame: FrameType, event: str, _: Any) -> Any:
        if not frame.f_globals["__name__"].startswith("lately"):
            return None
        if event in ("line", "return") and next(steps) == step:
            raise exception
        return trace

    with suppress(exception, lately.Error):
        sys.settrace(trace)
        try:
            call()
        finally:
            sys.settrace(None)
    return next(steps) > step


@pytest.mark.parametrize("exception", [TimeoutError, KeyboardInterrupt])
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning", "ignore::ResourceWarning")
def test_no_connection_gets_two_readers(
    mirror: str, exception: type[BaseException], monkeypatch: pytest.MonkeyPatch
) -> None:
    unasked: list[Connection] = []
    receive = Connection.receive

    def watched(connection: Connection, *args: Any) -> Any:
        if threading.current_thread().name == "lately-try" and connection in pool._idle:
            unasked.append(connection)
        return receive(connection, *args)

    with lately.Client([mirror], timeout=30) as client:
        pool = client._pools()[mirror]
        monkeypatch.setattr(Connection, "receive", watched)
        for step in itertools.count():
            if not interrupt(lambda: client.check("pay", {"n": -1}, save="no", timeout=0.2), step, exception):
                break
            assert client.check("pay", {"n": step}, save="no")["n"] == step
    assert step > 100 and not unasked


@pytest.mark.parametrize("status", [200, 503])
def test_the_reply_to_another_request_is_dropped(
    connect: Callable[..., lately.Client], scripted: Callable[..., ScriptedNode], status: int
) -> None:
    error = {"error": {"code": "invalid", "message": "another's", "retryable": False}}
    body = json.dumps({"values": {"n": 2}} | REST if status == 200 else error).encode()
    foreign = b"HTTP/1.1 %d -\r\n%s: 0\r\nContent-Length: %d\r\n\r\n%s" % (status, NUMBER.encode(), len(body), body)
    node = scripted([foreign], (200, {"values": {"n": 1}} | REST))
    assert connect([node.addr], timeout=30).check("pay", {}, save="no")["n"] == 1
