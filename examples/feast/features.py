"""A feature view that Lately serves online, and whose history `lately replay` writes."""

from datetime import timedelta

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from feast import Entity, FeatureView, Field, FileSource, ValueType
from feast.types import Bool, Float64, Int64, UnixTimestamp

MICROSECONDS = pyarrow.timestamp("us", "UTC")


def trusted_rows(batch: pyarrow.RecordBatch, first_row: int) -> pyarrow.Table:
    """Keep the saved events, with null for each incomplete value, as the online store gives None."""
    incomplete = batch["lately_incomplete"].fill_null("")
    columns = {
        name: pyarrow.compute.if_else(
            pyarrow.compute.match_substring_regex(incomplete, f"(^| ){name}( |$)"), None, batch[name]
        )
        for name in batch.schema.names
    }
    columns["time"] = batch["time"].cast(MICROSECONDS)
    # Among a card's rows of one time, Feast takes the one that was "created" last, which has counted them all.
    columns["lately_row"] = pyarrow.array(range(first_row + 1, first_row + 1 + len(batch)), MICROSECONDS)
    return pyarrow.table(columns).filter(pyarrow.compute.equal(batch["lately_status"], "saved"))


def nulls_around(rows: pyarrow.Table, key: str) -> pyarrow.Table:
    """Follow each row with a null one, or Feast would use its values long after their windows have moved on.

    A replay cuts times to the millisecond, so a row stands for all of one. Each key also gets a null row in 1970,
    since Feast drops a training row that precedes all those of its key.
    """
    keys = rows[key].unique()
    expiries = pyarrow.compute.add(rows["time"], timedelta(milliseconds=1))
    count, zero = len(rows) + len(keys), pyarrow.scalar(0, MICROSECONDS)
    columns = {field.name: pyarrow.nulls(count, field.type) for field in rows.schema}
    columns[key] = pyarrow.chunked_array([*rows[key].chunks, keys])
    columns["time"] = pyarrow.chunked_array([*expiries.chunks, pyarrow.repeat(zero, len(keys))])
    columns["lately_row"] = pyarrow.repeat(zero, count)  # so an event of the next millisecond wins
    return pyarrow.table(columns)


def history_of(replay: str, key: str) -> FileSource:
    """Copy a replay, so that Feast gets a value only for the moment at which it is known to be right."""
    copy = replay.removesuffix(".parquet") + ".trusted.parquet"
    with pyarrow.parquet.ParquetFile(replay) as source:
        schema = trusted_rows(pyarrow.RecordBatch.from_pylist([], source.schema_arrow), 0).schema
        with pyarrow.parquet.ParquetWriter(copy, schema) as out:
            first_row = 0
            for batch in source.iter_batches():
                rows = trusted_rows(batch, first_row)
                out.write_table(pyarrow.concat_tables([rows, nulls_around(rows, key)]))
                first_row += len(batch)
    return FileSource(path=copy, timestamp_field="time", created_timestamp_column="lately_row")


card = Entity(name="card", join_keys=["card"], value_type=ValueType.STRING)

card_activity = FeatureView(
    name="card_activity",
    entities=[card],
    schema=[
        Field(name="attempts_1h", dtype=Int64),
        Field(name="median", dtype=Float64),
        Field(name="first_seen", dtype=UnixTimestamp),
        Field(name="is_busy", dtype=Bool),
    ],
    source=history_of("card_activity.parquet", key="card"),
)
