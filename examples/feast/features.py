"""A feature view that Lately serves online, and whose history `lately replay` writes."""

from datetime import timedelta

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from feast import Entity, FeatureView, Field, FileSource, ValueType
from feast.types import Bool, Float64, Int64, UnixTimestamp

MICROSECONDS = pyarrow.timestamp("us", "UTC")


def trusted_rows(replay: pyarrow.Table) -> pyarrow.Table:
    """Keep the saved events, with null for each incomplete value, as the online store gives None."""
    incomplete = replay["lately_incomplete"].fill_null("")
    columns = {
        name: pyarrow.compute.if_else(
            pyarrow.compute.match_substring_regex(incomplete, f"(^| ){name}( |$)"), None, replay[name]
        )
        for name in replay.schema.names
    }
    columns["time"] = replay["time"].cast(MICROSECONDS)
    return pyarrow.table(columns).filter(pyarrow.compute.equal(replay["lately_status"], "saved"))


def nulls_around(rows: pyarrow.Table, key: str) -> pyarrow.Table:
    """Follow each row with a null one, or Feast would use its values long after their windows have moved on.

    A replay cuts times to the millisecond, so a row stands for all of one. Each key also gets a null row in 1970,
    since Feast drops a training row that precedes all those of its key.
    """
    keys = rows[key].unique()
    expiries = pyarrow.compute.add(rows["time"], timedelta(milliseconds=1))
    columns = {field.name: pyarrow.nulls(len(rows) + len(keys), field.type) for field in rows.schema}
    columns[key] = pyarrow.chunked_array([*rows[key].chunks, keys])
    columns["time"] = pyarrow.chunked_array(
        [*expiries.chunks, pyarrow.repeat(pyarrow.scalar(0, MICROSECONDS), len(keys))]
    )
    return pyarrow.table(columns)


def last_of_each_moment(rows: pyarrow.Table, key: str) -> pyarrow.Table:
    """Keep one row for each key and time, since Feast takes any of several. The last event has counted them all."""
    numbered = rows.select([key, "time"]).append_column("lately_row", pyarrow.array(range(len(rows))))
    return rows.take(numbered.group_by([key, "time"]).aggregate([("lately_row", "max")])["lately_row_max"])


def history_of(replay: str, key: str) -> FileSource:
    """Copy a replay, so that Feast gets a value only for the moment at which it is known to be right."""
    copy = replay.removesuffix(".parquet") + ".trusted.parquet"
    rows = trusted_rows(pyarrow.parquet.read_table(replay))
    # The null rows come first, so an event of the same millisecond takes a null row's place.
    pyarrow.parquet.write_table(last_of_each_moment(pyarrow.concat_tables([nulls_around(rows, key), rows]), key), copy)
    return FileSource(path=copy, timestamp_field="time")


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
