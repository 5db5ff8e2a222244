# A snapshot that was cut short removed the rest of a table

State: fixed, and what remains is [a limit](../inherent-limits.md)

**Found by** the author of tables, and tried by an independent tester with `head -n 1500000 profiles.csv | lately load account.profile - --replace`.

An export that dies, or a pattern that misses a part, gives text that looks whole. `--replace` then removed the other keys' rows, and checks trusted that.

**Fix.** A load with `--replace` is refused on any evidence that it isn't whole:

- A format with an end of its own lacks that end. The reader always checked this.
- A CSV file ends with no line break, though no file of the last snapshot did. A writer that dies has mostly flushed whole buffers, so it stops in mid-row, and its last cell may read as a shorter number.
  The shards keep one bit of the last snapshot, so an export that never writes the last line break is never refused.
  This rule holds without `--replace` too. At first it did not, and such a load saved 0.9 for 0.93.
- The files' names count more parts than were given, as `-00003-of-00008` does.
- The files haven't the number of rows that `--rows` states. A right number also takes the place of the next rule.
- The snapshot has lost over a tenth of the last one's keys, and over 100. That is a guess, and was the first fix. It stays, since it is all that catches the tester's command.

An empty first load needs `--force` too, since it makes a table complete.

**What no fix can remove.** A file that has lost a few whole lines has the same bytes as the export of a table that has lost those rows. A table's first snapshot has no earlier one to be compared with.

**Considered and dropped.** Refusing all text without a last line break refuses every export that joins its lines. Requiring `--rows` breaks the plain command. Gaps in Spark's part numbers prove nothing, since it writes no file for an empty partition.

**Tests.** `TestASnapshotThatIsCutShortReplacesNothing`, `TestASnapshotThatEndsInMidRowReplacesNothing`, `TestASnapshotWhoseNamesListAnotherFileReplacesNothing` and `TestAStatedNumberOfRowsDecidesWhetherASnapshotIsWhole`.
