"""Writes a table in the ways that pandas, polars and DuckDB commonly do, for TestRealExportsAgree.

Usage: exports.py TABLE.json FOLDER. Each export is a file or a folder in FOLDER, and has its name in a column.
"""

import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars

Rows = list[dict[str, Any]]
Writer = Callable[[Rows, Path], object]

KEYS = ["account", "merchant"]


def with_floats(rows: Rows) -> pandas.DataFrame:
    """A gap makes floats of a column, and they stay floats once the rows with gaps are dropped."""
    return pandas.DataFrame(rows).astype({"account": float})


def with_ints(rows: Rows) -> pandas.DataFrame:
    return polars.DataFrame(rows).to_pandas(use_pyarrow_extension_array=True)


def with_text(rows: Rows) -> pandas.DataFrame:
    frame = with_floats(rows)
    return frame.assign(**{key: frame[key].map(str) for key in KEYS})


def with_decimals(rows: Rows) -> polars.DataFrame:
    return polars.DataFrame(rows).cast({key: polars.Decimal(38, 9) for key in KEYS})


def duckdb_copy(columns: str, options: str) -> Writer:
    def write(rows: Rows, path: Path) -> None:
        with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as db:
            db.register("payments", polars.DataFrame(rows))
            db.execute(f"COPY (SELECT {columns} FROM payments) TO '{path}' ({options})")

    return write


DECIMALS = "* REPLACE (account::DECIMAL AS account, merchant::DECIMAL AS merchant)"

WRITERS: dict[str, Writer] = {
    "pandas-floats-csv": lambda rows, path: with_floats(rows).to_csv(path),
    "pandas-floats-fixed-csv": lambda rows, path: with_floats(rows).to_csv(path, index=False, float_format="%.2f"),
    "pandas-floats-tabs": lambda rows, path: with_floats(rows).to_csv(path, index=False, sep="\t"),
    "pandas-floats-json": lambda rows, path: with_floats(rows).to_json(path, orient="records", lines=True),
    "pandas-floats-parquet": lambda rows, path: with_floats(rows).to_parquet(path),
    "pandas-floats-cast-json": lambda rows, path: with_text(rows).to_json(path, orient="records"),
    "pandas-floats-cast-parquet": lambda rows, path: with_text(rows).to_parquet(path),
    "pandas-csv": lambda rows, path: with_ints(rows).to_csv(path, index=False),
    "pandas-folders": lambda rows, path: with_ints(rows)
    .rename(columns={"merchant": "Merchant "})
    .to_parquet(path, partition_cols=["Merchant "]),
    "polars-csv": lambda rows, path: polars.DataFrame(rows).write_csv(path),
    "polars-json": lambda rows, path: polars.DataFrame(rows).write_ndjson(path),
    "polars-parquet": lambda rows, path: polars.DataFrame(rows).write_parquet(path),
    "polars-decimals-csv": lambda rows, path: with_decimals(rows).write_csv(path),
    "polars-decimals-json": lambda rows, path: with_decimals(rows).write_ndjson(path),
    "polars-decimals-parquet": lambda rows, path: with_decimals(rows).write_parquet(path),
    "polars-int128": lambda rows, path: polars.DataFrame(rows).cast({"merchant": polars.Int128}).write_parquet(path),
    "duckdb-csv": duckdb_copy("*", "FORMAT csv"),
    "duckdb-json": duckdb_copy("*", "FORMAT json"),
    "duckdb-parquet": duckdb_copy("*", "FORMAT parquet"),
    "duckdb-decimals-csv": duckdb_copy(DECIMALS, "FORMAT csv"),
    "duckdb-decimals-json": duckdb_copy(DECIMALS, "FORMAT json"),
    "duckdb-folders": duckdb_copy('* RENAME (merchant AS "Merchant ")', 'FORMAT csv, PARTITION_BY ("Merchant ")'),
    "duckdb-variant": duckdb_copy("* REPLACE (merchant::VARIANT AS merchant)", "FORMAT parquet"),
}


def main(table: Path, folder: Path) -> None:
    rows: Rows = json.loads(table.read_text(encoding="utf-8"))
    for way, write in WRITERS.items():
        name = f"{table.stem}-{way}"
        write([{**row, "export": name} for row in rows], folder / name)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
