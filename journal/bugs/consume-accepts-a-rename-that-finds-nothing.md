# A consumer accepts a `--rename` that finds nothing

State: fixed

Found by an independent tester, at 18b4357, against a broker that imitates Kafka.

## The promise

`docs/files.md`: `import` and `consume` read events in the same way, and "the command is refused before it saves anything: for a `--rename` or `--flatten` that finds nothing".

## Steps

1. Start a cluster with the entities `card` and `merchant`, each keyed by the string of its name, and each with a count.
2. Produce 10 records `{"id": "eN", "time": NOW, "card": "c1", "amount": 1, "shopId": "m1"}`, and write them to a file too.
3. With the misspelt `--rename shop_id=merchant`, run `lately import --dry-run` on the file, `lately consume --dry-run`, and `lately consume`.
4. Ask for the count of the merchant `m1`.

## Expected and seen

Expected: all three are refused.

Seen: the import is refused with `the file has no column "shop_id"`. The consumer's dry run exits with 0, and the consumer saves the events for their card alone. Both give the routine
warning "no record so far has merchant", which doesn't mention the flag that failed. The merchant's count is 0 for 10, and complete. It showed in 3 of 3 runs.

Control: with `--rename shopId=merchant` the count is 10.

## Cause

`Sample.Check` (`internal/ingest/decoder.go`) calls `effects.check` and `survey.checkIgnored`, but not `survey.checkNamed`, which is the check for `--rename`. A rare field may rightly be
missing from a first poll, so a refusal may need to wait for the end of the trial, or to offer `--absent`.

**Fix.** A new stream is refused if none of its events so far has the column. `--absent` says that only some records have it.

**Test.** `TestAStreamsRenameMustFindItsColumn` in `internal/ingest`.

**Cost.** A topic whose first records lack a renamed field needs `--absent`.
