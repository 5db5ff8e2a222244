# A snapshot's skipped rows use up the trial of a stream's mapping

State: fixed

Found by an independent tester, at 18b4357, against a broker that imitates Kafka.

## The promise

`docs/files.md`: data that lacks a field while an ignored column looks like it is refused. "A stream is refused in the same way until it has brought 10,000 records. After that a consumer
only warns". By the letter skipped records count, but a Debezium topic begins with a snapshot by default, so the guard then sees no event at all.

## Steps

1. Start a cluster in which `card` has a count, and `spend`, a sum of the int `amount`.
2. Produce 10,000 records with `"op": "r"`, and then 50 with `"op": "c"`, each as `{"before": null, "after": {"id": N, "created": NOW, "card": "c1", "amount_cents": 10}, "op": ...}`.
3. Run `lately consume --topic t --flatten after --rename after.created=time`, first with `--dry-run`.
4. Ask for the spend of `c1`.

## Expected and seen

Expected: a refusal that offers `--rename after.amount_cents=amount`, or at least a warning.

Seen: the dry run shows five skipped records, has no note, and exits with 0. The consumer saves the 50 inserts. Its log names neither `amount` nor `amount_cents`. The spend is 0 for 500,
and complete. It showed in 2 of 2 runs.

Control: after a snapshot of 100 rows, the consumer refuses the stream.

## Cause

`trial.examine` (`internal/tools/consume/trial.go`) lowers `left` for a record that `Format.read` skips. `session.refuseIfNew` (`run.go`) judges a stream's age by offsets, which count those
too. `Preview` polls only the first 10,000 records. All three should count events.

**Fix.** The trial counts events, and the records that it passes over don't make a stream old. A dry run reads past a snapshot for up to 30 s, and says so if it found no event.

**A first try** counted only the records that the running consumer had passed over, so a restart got past the refusal. The shards keep offsets and no count of events, so a consumer whose trial fails reads the stream's start again to count them.

**Test.** `TestASnapshotDoesNotUseUpTheTrialOfAMapping` and `TestADryRunReadsPastASnapshot` in `internal/proof/e2e`.

**Cost.** A dry run, or a consumer whose trial fails, may spend 30 s on a snapshot. After a restart, a snapshot that takes longer than that to read still makes the stream count as old. The consumer then warns, and marks the period once 10,000 events have lacked the field.
