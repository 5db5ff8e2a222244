"""One dead connection, address or event loop costs a call at most one try, and an error names the cause."""

import asyncio
import gc
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
from test_retries import CHECKED, EVENT, Connect, Scripted

import lately
import lately.aio

SEEDS = range(int(os.environ.get("LATELY_SEEDS", 12)))

Name = Callable[[int, list[str]], str]


@pytest.fixture
def name(monkeypatch: pytest.MonkeyPatch) -> Iterator[Name]:
    """Makes up a name with one address of each given kind. The live one is 127.0.0.1."""
    hosts: dict[str, list[str]] = {}
    resolve = socket.getaddrinfo

    def getaddrinfo(host: str, *args: Any, **options: Any) -> list[Any]:
        return [found for ip in hosts.get(host, [host]) for found in resolve(ip, *args, **options)]

    def make(port: int, kinds: list[str]) -> str:
        # No other test listens in 127.0.2.0/24, so the port is free there.
        ips = ["127.0.0.1" if kind == "live" else f"127.0.2.{i + 2}" for i, kind in enumerate(kinds)]
        hosts[f"n{port}.test"] = ips
        for ip, kind in zip(ips, kinds):
            if kind in ("frozen", "silent"):
                sockets.enter_context(socket.create_server((ip, port), backlog=0 if kind == "silent" else 100))
            if kind == "silent":  # the kernel drops further handshakes while the backlog is full
                sockets.enter_context(socket.create_connection((ip, port)))
        return f"n{port}.test:{port}"

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    with ExitStack() as sockets:
        yield make


@pytest.mark.parametrize("seed", SEEDS)
def test_dead_connections_and_addresses_fail_no_call(
    connect: Connect, scripted: Scripted, name: Name, seed: int
) -> None:
    draw = random.Random(seed)
    nodes = [scripted(CHECKED) for _ in range(draw.randint(1, 3))]
    addrs = [name(n.server_port, draw.choices(["refusing", "silent"], k=draw.randint(0, 2)) + ["live"]) for n in nodes]
    client = connect(addrs, timeout=3)
    forget_at, fault = draw.randrange(5), draw.choice(["silent", "hang up"])
    for call in range(10):
        if call == forget_at:
            for node in nodes:
                node.forget_connections(fault)
        assert client.check("pay", EVENT)["n"] == 1


@pytest.mark.parametrize("fault", ["silent", "hang up"])
def test_a_whole_pool_of_dead_connections_costs_one_try(scripted: Scripted, fault: str) -> None:
    node = scripted(*[(*CHECKED, 0.3)] * 30, CHECKED)
    with lately.Client([node.addr], timeout=30) as client, ThreadPoolExecutor(30) as threads:
        list(threads.map(lambda _: client.check("pay", EVENT), range(30)))
        node.forget_connections(fault)
        assert [client.check("pay", EVENT, timeout=3)["n"] for _ in range(10)] == [1] * 10
    assert len(node.requests) == 41


def test_a_short_silence_sends_no_second_try_to_the_same_address(connect: Connect, scripted: Scripted) -> None:
    node = scripted(CHECKED)
    client = connect([node.addr], timeout=30)
    client.check("pay", EVENT)
    time.sleep(0.1)  # until the first calls' longer time is over
    node.forget_connections("silent")
    with pytest.raises(lately.Error, match="no reply"):
        client.check("pay", EVENT, timeout=0.04)


def test_a_frozen_address_of_a_name_fails_no_call(connect: Connect, scripted: Scripted, name: Name) -> None:
    client = connect([name(scripted(CHECKED).server_port, ["frozen", "live"])])
    assert [client.check("pay", EVENT)["n"] for _ in range(3)] == [1] * 3


def test_an_error_says_what_each_address_did(connect: Connect, scripted: Scripted, name: Name) -> None:
    client = connect([name(scripted().server_port, ["refusing", "refusing"])], timeout=1)
    with pytest.raises(lately.Error, match=r"127\.0\.2\.[23]: .*refused.*127\.0\.2\.[23]: .*refused"):
        client.check("pay", EVENT)


def test_an_error_says_that_no_connection_opened(connect: Connect, scripted: Scripted, name: Name) -> None:
    with pytest.raises(lately.Error, match="still connecting"):
        connect([name(scripted().server_port, ["silent"])], timeout=0.2).check("pay", EVENT)


def test_the_asyncio_client_outlives_its_event_loops(scripted: Scripted) -> None:
    node = scripted(CHECKED)
    client = lately.aio.Client([node.addr], timeout=30)
    with ThreadPoolExecutor(4) as threads:
        assert list(threads.map(lambda _: asyncio.run(client.check("pay", EVENT))["n"], range(40))) == [1] * 40
    asyncio.run(client.close())
    assert len(node.requests) == 40


def test_an_event_loop_takes_its_sockets_along(scripted: Scripted) -> None:
    node = scripted(CHECKED)
    client = lately.aio.Client([node.addr], timeout=30)
    gc.disable()
    try:
        for _ in range(10):
            asyncio.run(client.check("pay", EVENT))
        for candidate in gc.get_objects():
            if type(candidate) is socket.socket:
                with suppress(OSError):  # it is closed, or listens
                    assert candidate.getpeername()[1] != node.server_port
    finally:
        gc.enable()


@pytest.mark.parametrize("trust", ["ca", "tls"])
@pytest.mark.parametrize("steps", ["patch client", "patch client fork", "client fork patch", "client patch"])
def test_gevent_may_patch_at_any_time(steps: str, trust: str) -> None:
    program = Path(__file__).with_name("under_gevent.py")
    output = subprocess.check_output([sys.executable, program, trust, *steps.split()], text=True, timeout=60)
    assert output.split() == [str(n) for n in range(1, 21)]
