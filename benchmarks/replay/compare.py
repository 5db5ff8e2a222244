"""Times `lately replay` beside DuckDB's window functions, and checks that the two give the same rows.

Run it from the repository's root, with the duckdb package installed, on the cores that both are to use:

    taskset -c 0-7 python benchmarks/replay/compare.py --events 5000000 --dir /var/tmp/replay
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import duckdb

CORES = len(os.sched_getaffinity(0))
MEMORY_LIMIT = "12GB"  # of DuckDB, which otherwise takes most of the machine
SECOND, MINUTE, HOUR = 1000, 60_000, 3_600_000


def window(key: str, length: int, bucket: int) -> str:
    """A window starts on a bucket's edge. No two events share a millisecond, so it ends with the current row."""
    return f"OVER (PARTITION BY {key} ORDER BY time RANGE BETWEEN {length} + time % {bucket} PRECEDING AND CURRENT ROW)"


def query(source: str, with_sequence: bool) -> str:
    """The check of examples/checkout.yaml. Each entity's windows run over only the events that they need."""
    actions = """
        , account AS (
            SELECT time, list_reverse(list({time: epoch_ms(time)::TIMESTAMPTZ, type: type, outcome: outcome, amount: amount, merchant_id: merchant_id})
                OVER (PARTITION BY account_id ORDER BY time ROWS 49 PRECEDING)) AS actions
            FROM events QUALIFY type = 'payment')"""
    return f"""
        WITH events AS MATERIALIZED (FROM {source}),
        payment AS (
            SELECT id::VARCHAR AS id, time,
                count(*) {window("card_id", MINUTE, SECOND)} AS attempts_1m,
                count(*) {window("card_id", HOUR, SECOND)} AS attempts_1h,
                coalesce(sum(amount) FILTER (outcome = 'ok') {window("card_id", 6 * HOUR, MINUTE)}, 0)::BIGINT AS spend_6h,
                count(*) FILTER (outcome = 'declined') {window("card_id", 24 * HOUR, MINUTE)} AS declines_24h,
                count(DISTINCT merchant_id) {window("card_id", 24 * HOUR, MINUTE)} AS merchants_24h,
                count(*) FILTER (outcome = 'declined') {window("merchant_id", 10 * MINUTE, SECOND)} AS merchant_declines,
                count(DISTINCT card_id) {window("merchant_id", 15 * MINUTE, MINUTE)} AS merchant_cards
            FROM events WHERE type = 'payment'),
        device AS (
            SELECT time,
                count(*) FILTER (type = 'login' AND outcome = 'failed') {window("device_id", 30 * MINUTE, SECOND)} AS failed_logins_30m,
                count(*) {window("device_id", MINUTE, SECOND)} AS activity_1m,
                count(DISTINCT card_id) FILTER (type IN ('payment', 'card_added')) {window("device_id", HOUR, MINUTE)} AS device_cards_1h
            FROM events QUALIFY type = 'payment'),
        login AS (
            SELECT time, least(1, count(*) FILTER (type = 'login') {window("device_id, account_id", 24 * HOUR, MINUTE)}) AS known_device
            FROM events WHERE type IN ('login', 'payment') QUALIFY type = 'payment')
        {actions if with_sequence else ""}
        SELECT * REPLACE (epoch_ms(time)::TIMESTAMPTZ AS time)
        FROM payment JOIN device USING (time) JOIN login USING (time) {"JOIN account USING (time)" if with_sequence else ""}"""


def measure(command: list[str | Path]) -> tuple[float, float, float]:
    """Returns seconds, seconds of CPU, and the peak of resident memory in MiB."""
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{command[0]} failed")
    return time.monotonic() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024


def in_duckdb(sql: str) -> list[str | Path]:
    """A process of its own, so that its memory is measured alone and doesn't count toward later ones."""
    settings = f"SET threads = {CORES}; SET TimeZone = 'UTC'; SET enable_progress_bar = false; SET preserve_insertion_order = false;"
    settings += f"SET memory_limit = '{MEMORY_LIMIT}';"
    return [sys.executable, "-c", "import duckdb, sys; duckdb.sql(sys.argv[1])", settings + sql]


def prepare(directory: Path, events: int, form: str) -> Path:
    csv = directory / f"events-{events}.csv"
    if not csv.exists():
        with csv.open("wb") as out:
            subprocess.run(["go", "run", "./benchmarks/replay", "-events", str(events)], stdout=out, check=True)
    path = directory / f"events-{events}.{form}"
    if not path.exists():
        order = "ORDER BY hash(id)" if form == "shuffled.parquet" else ""
        measure(in_duckdb(f"SET preserve_insertion_order = true; COPY (FROM '{csv}' {order}) TO '{path}'"))
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--events", type=int, default=5_000_000)
    parser.add_argument("--dir", type=Path, required=True, help="for the inputs, which are kept, and the outputs")
    parser.add_argument("--input", choices=["parquet", "shuffled.parquet", "csv", "jsonl"], default="parquet")
    parser.add_argument("--no-sequence", action="store_true", help="leave out the list of the account's last 50 actions")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()

    args.dir.mkdir(parents=True, exist_ok=True)
    lately, schema, ours, theirs = (args.dir / name for name in ["lately", "schema.yaml", "lately.parquet", "duckdb.parquet"])
    subprocess.run(["go", "build", "-o", lately, "./cmd/lately"], check=True)
    check = [line for line in Path("examples/checkout.yaml").read_text().splitlines() if not (args.no_sequence and "actions:" in line)]
    schema.write_text(Path("examples/tallowmere.yaml").read_text() + "\n".join(check))
    source = prepare(args.dir, args.events, args.input)

    commands = {
        "lately": [lately, "replay", "--schema", schema, "--check", "checkout", "--on", "type=payment", "-o", ours, source],
        "duckdb": in_duckdb(f"SET temp_directory = '{args.dir}/spill'; COPY ({query(repr(str(source)), not args.no_sequence)}) TO '{theirs}'"),
    }
    runs = [{name: measure(command) for name, command in commands.items()} for _ in range(args.runs)]
    for name in commands:
        seconds, cpu, memory = (statistics.median(figures) for figures in zip(*(run[name] for run in runs)))
        print(f"{name}: {seconds:.2f} s, {args.events / seconds / 1e6:.2f} million events/s, {cpu:.1f} s of CPU, {memory:.0f} MiB")

    columns = ", ".join(duckdb.sql(f"FROM '{theirs}'").columns)
    left, right = (f"SELECT id, hash({columns}) AS digest FROM '{path}'" for path in [ours, theirs])
    rows, differing = duckdb.sql(
        f"SELECT count(*), count(*) FILTER (a.digest IS DISTINCT FROM b.digest) FROM ({left}) a FULL JOIN ({right}) b USING (id)"
    ).fetchall()[0]
    print(f"{differing} of {rows} rows differ")
    sys.exit(differing > 0)


if __name__ == "__main__":
    main()
