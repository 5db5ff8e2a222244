"""A feature view that Lately serves online, and whose history `lately replay` writes."""

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from feast import Entity, FeatureView, Field, FileSource, ValueType
from feast.types import Bool, Float64, Int64, UnixTimestamp


def without_incomplete_values(replay: str) -> str:
    """Copy a replay with null for each incomplete value, as the online store gives None, and return the copy's path."""
    copy = replay.removesuffix(".parquet") + ".trusted.parquet"
    with pyarrow.parquet.ParquetFile(replay) as rows, pyarrow.parquet.ParquetWriter(copy, rows.schema_arrow) as out:
        for batch in rows.iter_batches():
            incomplete = batch["lately_incomplete"].fill_null("")
            columns = [
                pyarrow.compute.if_else(
                    pyarrow.compute.match_substring_regex(incomplete, f"(^| ){name}( |$)"), None, batch[name]
                )
                for name in batch.schema.names
            ]
            out.write_batch(pyarrow.record_batch(columns, schema=batch.schema))
    return copy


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
    source=FileSource(path=without_incomplete_values("card_activity.parquet"), timestamp_field="time"),
)
