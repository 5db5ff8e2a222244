# A snapshot that was cut short removed the rest of a table

State: fixed, unless it has lost under a tenth

**Found by** the author of tables, and tried by an independent tester with `head -n 1500000 profiles.csv | lately load account.profile - --replace`.

An export that dies, or a pattern that misses a part, gives text that looks whole. `--replace` then removed the other keys' rows, and checks trusted that.

**Fix.** A load carries its number of keys, and the shards keep that of the last one that replaced the table. A snapshot that has lost over a tenth of those, and over 100, needs `--force`. That is a threshold, since nothing in the file can settle it. An empty first load needs `--force` too, since it makes a table complete.

**Considered and dropped.** An option for the expected count helps only those who give it. Refusing text without a final newline refuses files that were typed, and misses an export that writes whole lines.

**Test.** `TestASnapshotThatIsCutShortReplacesNothing`.
