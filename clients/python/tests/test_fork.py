"""Workers share a client that was used before the fork, as under gunicorn --preload. Card n has n events."""

import asyncio
import gc
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest
from conftest import ScriptedNode

import lately
import lately.aio

WORKERS = range(1, 5)


@pytest.fixture
def settings() -> dict[str, Any]:
    certs = Path(os.environ["LATELY_CERTS"])
    token = (certs / "write.token").read_text()
    return {"addrs": os.environ["LATELY_ADDR"].split(",")[:1], "token": token, "ca": certs / "ca.crt", "timeout": 30}


def events(prefix: str) -> list[lately.Event]:
    now = time.time_ns() // 10**6
    return [{"id": f"e{i}", "time": now, "card": f"{prefix}{n}"} for n in WORKERS for i in range(n)]


def run_in_children(work: Callable[[int], None]) -> None:
    children = [multiprocessing.get_context("fork").Process(target=partial(work, n)) for n in WORKERS]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * len(children)


def test_each_child_gets_its_own_answers(settings: dict[str, Any]) -> None:
    prefix = str(uuid4())

    def work(n: int) -> None:
        assert [client.check("pay", {"card": f"{prefix}{n}"}, save="no")["tries"] for _ in range(50)] == [n] * 50
        client.close()

    with lately.Client(**settings) as client:
        client.record(events(prefix))
        run_in_children(work)
        work(1)


def test_each_asyncio_child_gets_its_own_answers(settings: dict[str, Any]) -> None:
    prefix, client = str(uuid4()), lately.aio.Client(**settings)

    async def work(n: int) -> None:
        for _ in range(50):
            assert (await client.check("pay", {"card": f"{prefix}{n}"}, save="no"))["tries"] == n
        await client.close()
        gc.collect()

    def reuse_the_parents_loop(n: int) -> None:
        with pytest.raises(RuntimeError, match="after a fork"):
            parent.run(work(n))

    with asyncio.Runner() as parent:
        parent.run(client.record(events(prefix)))
        run_in_children(lambda n: asyncio.run(work(n)))
        run_in_children(reuse_the_parents_loop)
        parent.run(work(1))


def test_a_handshake_outlives_the_call_that_began_it(settings: dict[str, Any]) -> None:
    def work(_: int) -> None:
        answers = []
        for _ in range(6):
            try:
                answers.append(client.check("pay", {"card": "unseen"}, save="no")["tries"])
            except lately.Error:
                answers.append(None)
        assert (answers[0], answers[-1]) == (None, 0)

    slow: dict[str, Any] = {"addrs": os.environ["LATELY_SLOW_ADDR"].split(","), "timeout": 0.5}
    with lately.Client(**settings | slow) as client:
        run_in_children(work)


def test_a_child_under_gevent_sends_nothing_of_its_parents_call(scripted: Callable[..., ScriptedNode]) -> None:
    checked = {"incomplete": {}, "schema_version": 1, "at": "2027-01-05T10:00:00Z"}
    node = scripted(*[(200, checked | {"values": {"n": n}}) for n in (1, 2, 3)])
    program = Path(__file__).with_name("fork_while_dialing.py")
    output = subprocess.check_output([sys.executable, program, node.addr], text=True, timeout=60)
    assert (output.split(), len(node.requests)) == (["1", "2"], 2)
