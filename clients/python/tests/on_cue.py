"""Pays with one card for each ID on its input, and prints the card's count and whether that is complete."""

import os
import sys
import time
from pathlib import Path

import lately


def main() -> None:
    certs = Path(os.environ["LATELY_CERTS"])
    token = (certs / "write.token").read_text()
    client = lately.Client(os.environ["LATELY_ADDR"].split(","), token=token, ca=certs / "ca.crt", timeout=15)
    for line in sys.stdin:
        checked = client.check("pay", {"id": line.strip(), "time": time.time_ns() // 10**6, "card": "c"})
        print(checked["tries"], "tries" not in checked.incomplete, flush=True)
    client.close()


if __name__ == "__main__":
    main()
