# A repeated `--disjoint` import doubled its rows after a restore

State: fixed

A property test found it before release 1bcdac62, and its operator was then changed to avoid it. An independent tester showed it on that release. After a restore, an operator repaired a day from a whole export, and then repeated that day's import with its original `--disjoint`. Twenty cards had 30,000 for 20,000, trusted.

**Cause.** The restore had lost the import's own note. The repair's note names only 256 of its rows, so a small import was hardly ever among them.

**Fix.** Until the vouch, `--disjoint` is refused for rows whose period has been repaired. The tests' operator repeats its imports unchanged again.

**Cost.** A repair from before the backup causes the refusal too, since the shards no longer know when the loss began. `--force` overrides it. After the vouch, `--disjoint` is the operator's word as ever.

**Tests.** `TestADisjointImportThatIsRepeatedAfterARestoreAndARepairCountsOnce`, and `TestTheWhole`.
