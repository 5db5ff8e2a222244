# A Parquet column of the type JSON keeps its quotes in a key

State: fixed

Found by an independent tester, at 18b4357, with DuckDB 1.5.1.

## The promise

`docs/files.md`: "What can be read in only one way is read. What could mean two things is refused".

## Steps

1. Start a cluster in which `card` has `spend`, a sum of the int `amount`.
2. In DuckDB, make 100 rows of five hours ago with `id`, `time` and the JSON column `props`, which is `{"card": "c1", "amount": 10}`.
3. Export `select id, time, props->'card' card, props->'amount' amount` to `a.parquet`. The operator `->` gives values of the type JSON, where `->>` gives text.
4. Run `lately import a.parquet`, and ask for the spend of `c1`.

## Expected and seen

Expected: 1,000, or a refusal or note.

Seen: "100 events saved", exit code 0, and no note. The spend of `c1` is 0, complete. The key `"c1"`, with its quotes, has the 1,000. It showed in 2 of 2 runs.

Control: the same query, exported to `a.json`, gives `c1` its 1,000.

## Cause

`converterFor` (`internal/ingest/parquetvalues.go`) has no case for the logical type JSON, so `convertStrings` takes its text as the value. It should decode a scalar. By the code, a JSON
`null` likewise becomes the key `null`.

**Fix.** A string, a number, a bool or a null in such a column is decoded as in a JSON file.

**Test.** `TestAColumnOfTheTypeJSONIsDecoded` in `internal/ingest`.

**Cost.** None.
