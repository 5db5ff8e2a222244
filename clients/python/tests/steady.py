"""Checks one card again and again until its input ends, while clients_test.go breaks the cluster.

It prints the count after each check, and fails at the first that isn't exact. Usage: steady.py blocking|asyncio CARD
"""

import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

from conftest import Awaited

import lately


def main(form: str, card: str) -> None:
    certs = Path(os.environ["LATELY_CERTS"])
    make: Any = {"blocking": lately.Client, "asyncio": Awaited}[form]
    token = (certs / "write.token").read_text()
    client = make(os.environ["LATELY_ADDR"].split(","), token=token, ca=certs / "ca.crt", timeout=15)
    until_stopped = threading.Thread(target=sys.stdin.read, daemon=True)
    until_stopped.start()
    count = 0
    while until_stopped.is_alive():
        first, second = ({"id": f"e{count + n}", "time": time.time_ns() // 10**6, "card": card} for n in (1, 2))
        client.record([first])
        count += 2
        assert client.check("pay", second)["tries"] == count
        print(count, flush=True)
        time.sleep(0.01)
    client.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
