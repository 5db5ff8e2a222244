"""Forks under gevent while a call is opening its connection, then makes another call, and prints both answers."""

import os
import sys
from typing import Any

import gevent
import gevent.event
import gevent.monkey


def main(addr: str) -> None:
    gevent.monkey.patch_all()
    import lately
    from lately._addresses import Addresses

    dialed, forked, connect = gevent.event.Event(), gevent.event.Event(), Addresses.connect

    def connect_until_the_fork(*args: Any) -> Any:
        opened = connect(*args)
        dialed.set()
        forked.wait()
        return opened

    Addresses.connect = connect_until_the_fork  # type: ignore[assignment]
    client = lately.Client([addr], timeout=20)
    dialed.clear()
    call = gevent.spawn(client.check, "pay", {}, save="no")
    dialed.wait()
    if not (child := os.fork()):
        client.close()  # or its copy of the call would try again, over a connection of its own
        forked.set()
        gevent.sleep(0.2)
        os._exit(0)
    forked.set()
    first = call.get()["n"]
    os.waitpid(child, 0)
    print(first, client.check("pay", {}, save="no")["n"])


if __name__ == "__main__":
    main(sys.argv[1])
