"""The Python caller of benchmarks/interfaces. Usage: timing.py blocking|asyncio HOST:PORT FIELDS"""

import asyncio
import itertools
import json
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

import lately
import lately.aio

BATCH = 500


async def measure(call: Callable[[], object]) -> tuple[float, float]:
    """Repeats a call for a second, and returns its median wait and its mean CPU time, in seconds."""
    waits: list[float] = []
    end, cpu = time.perf_counter() + 1, time.process_time()
    while (began := time.perf_counter()) < end:
        if isinstance(result := call(), Awaitable):
            await result
        waits.append(time.perf_counter() - began)
    return statistics.median(waits), (time.process_time() - cpu) / len(waits)


async def report(client: lately.Client | lately.aio.Client, fields: dict[str, Any]) -> None:
    ids = itertools.count()

    def record() -> object:
        now = time.time_ns() // 10**6
        return client.record([fields | {"id": f"timing-{next(ids)}", "time": now} for _ in range(BATCH)])

    async def check_and(read: Callable[[lately.CheckResult, str], object]) -> None:
        checked = client.check("risk", fields, save="no")
        read(await checked if isinstance(checked, Awaitable) else checked, "recent")

    check_wait, check_cpu = await measure(lambda: client.check("risk", fields, save="no"))
    items_wait, items_cpu = await measure(lambda: check_and(lately.CheckResult.items))
    by_column = getattr(lately.CheckResult, "columns", lately.CheckResult.items)  # an earlier client may be timed
    columns_wait, columns_cpu = await measure(lambda: check_and(by_column))
    record_wait, record_cpu = await measure(record)
    figures = {
        "check_p50_ms": check_wait * 1e3,
        "check_cpu_us": check_cpu * 1e6,
        "items_p50_ms": items_wait * 1e3,
        "items_cpu_us": items_cpu * 1e6,
        "columns_p50_ms": columns_wait * 1e3,
        "columns_cpu_us": columns_cpu * 1e6,
        "record_p50_ms": record_wait * 1e3,
        "event_cpu_us": record_cpu * 1e6 / BATCH,
    }
    print(json.dumps(figures))


async def main(way: str, addr: str, fields: str) -> None:
    if way == "asyncio":
        async with lately.aio.Client([addr], timeout=30) as awaited:
            await report(awaited, json.loads(fields))
    else:
        with lately.Client([addr], timeout=30) as blocking:
            await report(blocking, json.loads(fields))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
