# A Parquet file loses a field if the column under another name begins with nulls

State: fixed

Found by an independent tester, at 18b4357.

## The promise

`docs/files.md`: "the data is refused if it lacks a field while an ignored column looks like it".

## Steps

1. Start a cluster in which `card` has a count, and `spend`, a sum of the int `amount`.
2. With DuckDB, write 1,000 rows of five hours ago as CSV and as Parquet, with the columns `id`, `time`, `card` and `amount_cents`. The card is `c1`. `amount_cents` is null in the
   first 600 rows, and 10 in the others. An export looks so if it is sorted by type, or if the column is newer than the oldest rows.
3. Run `lately import a.csv`, `lately import a.parquet` and `lately ask card c1 spend 24h`.

## Expected and seen

Expected: both files are refused, with the advice `--rename amount_cents=amount`.

Seen: the CSV is refused so. The Parquet file is saved, with exit code 0 and the routine notes on ignored and missing columns. The spend is 0 for 4,000, and complete. An import with the
right `--rename` is then refused, so it takes a repair. It showed in 3 of 3 runs.

Control: with the rows in reverse order, the Parquet file is refused too.

## Cause

`parquetReader.beginGroup` and `slicePages` (`internal/ingest/parquet.go`) read a watched column for the first chunk of 512 rows only. `worker.watch` takes no sample of a null, and
`survey.sample` notes even a similar name only beside a value. A watched column should be read until it has given some values.

**Fix.** A watched column is read to the end of the file, as in CSV.

**Test.** `TestASparseColumnUnderAnotherNameIsNoticed` in `internal/ingest`.

**Cost.** If a field that objects use has no column, the ignored columns are unpacked too. `--absent` spares that.
