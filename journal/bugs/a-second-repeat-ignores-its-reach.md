# A repeated erasure ignores its reach if its time was repeated already

State: fixed

Found by an independent tester.

**Steps.** Start three nodes with the types `card`, `pair` (key `[card, device]`) and `device`, which has a sequence of `card`.

1. Save an event of c1, and take a backup. Save another that is stamped 15 seconds ahead, and erase c1. The command prints `as of T, reaching R`.
2. Restore the backup. Run `lately erase card c1 --as-of T`, forgetting the reach.
3. Put that right with `lately erase card c1 --as-of T --reach R`, or with `--repeat` and the saved output. Vouch.
4. Retry the second event, or repair the gap from a file that has it.

**Expected.** The event stays erased, as it does without the command of step 2. Or else step 3 fails, and says what to do.

**Seen,** in every run. Step 3 prints `erased card c1 as of T`, and exits with 0. The event then counts for the card and the pair, and the device's item names c1.

**Cause.** `plan` in `internal/erasure/erase.go` sends a command only if the given time is later than the last erasure's, and `applyErasure` in `internal/engine/erase.go` calls an equal time a duplicate. Neither compares the reach.

**Fix.** Both compare the reach too. A repeat that reaches further than the key's last erasure is applied again, to the entity, its longer keys and the items, so it also removes an event that came back in between.
The command's reach is cut to a minute after the shard's present before it is sent, so that a late copy can't reach further than the first.

**Cost.** If only the key's own shard had lost the erasure, a repeat with a reach also divides the longer keys that other shards had erased at that time. They lose their events up to the reach, and are flagged.

**Test.** `TestARepeatWithAReachRevivesNothingAndFlagsWhatItKeepsOut` in `internal/tools/backfill`.
