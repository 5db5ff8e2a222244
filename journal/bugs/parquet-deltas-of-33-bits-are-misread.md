# A 32-bit Parquet column with 33-bit deltas is read as other numbers

State: fixed

Found by an independent tester, at 18b4357, with DuckDB 1.5.1.

## The promise

An import saves the events of its files. `docs/files.md` reads Parquet, and refuses what it can't read in one way. The refusal of lake tables itself advises an export with DuckDB.

## Steps

1. Start a cluster with the int field `ip`, and an entity keyed by it that has a count.
2. Write `a.csv` with `id,time,ip` and 100,000 rows of five hours ago. The first `ip` is 167772161, and the others are distinct random numbers below 2^32.
3. In DuckDB: `copy (select id, time, ip::uinteger ip from 'a.csv') to 'a.parquet' (parquet_version v2)`. DuckDB reads every value back rightly.
4. Run `lately import a.parquet`, and ask for each address's count.

## Expected and seen

Expected: a count of 1 for each, or a refusal of the file.

Seen: "100,000 events saved", exit code 0, and no note. 99,999 addresses have a complete count other than 1, since the events went to other keys. It showed in 2 of 2 runs.
A signed `INTEGER` over its whole range, such as a hash, gives 99,997. `lately replay` misreads such a column too, under every compression.

It takes a 32-bit column whose deltas span over 2^32, so amounts and counters are not affected. If an unsigned page starts with a value of 2^31 or more, the file is called "damaged" instead.

Control: with `parquet_version v1`, which is DuckDB's default, all 100,000 are right.

## Cause

DuckDB writes such a column as `DELTA_BINARY_PACKED` with miniblocks of 33 bits, wider than the type. `decodeInt32Blocks` (`encoding/delta/binary_packed.go` of parquet-go 0.34.2)
passes that width to `bitpack.Unpack` for `int32` without checking it, and gets wrong values and no error. `pageFilter.nextPage` (`internal/ingest/parquetpages.go`) lets the page through.
It should refuse a width over 32, or decode the page as 64-bit numbers and keep their low halves.

**Fix.** The page filter decodes such a page as 64-bit numbers, and encodes their low halves again for the library.

**Test.** `TestDeltasOf33BitsAreRead` in `internal/ingest`, for both versions of a page.

**Cost.** Pages of 32-bit deltas are unpacked twice.
