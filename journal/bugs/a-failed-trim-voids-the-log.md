# One failed trim made a node throw its whole log away

State: fixed

**Found by** an independent tester, with a file system that fails chosen calls.

**How it showed.** One rename of an old segment failed. The node logged that once and served on. At its next start it called its log damaged, and a single node kept 16,200 of 100,000 saved events.

**Cause.** `Trim` took the segment off its list before it renamed the file, and never came back to it. Later trims removed its successors. `Open` began at the oldest file, took the hole for damage, and deleted all after it.

**Fix.** The log remembers a segment whose file it has failed to remove, and trims nothing more until that file is durably gone. The node repeats a failed trim each second.

That alone would not have been enough. A node of an earlier release may have such a hole today, and the upgrade itself restarts it. So `Open` now drops the segments before a hole if a floor record after the hole says that nothing before it is needed. Any other hole is still damage.

**Test.** `TestOneErrorInMaintenanceLeavesAWholeLogAndNoTrimmedRecord` (`internal/store/wal`) fails each call of a trim, a preparation and a scrub in turn.
`TestASegmentBeforeAHoleIsDamageOnlyIfTheLogStillNeedsWhatIsMissing` (`internal/store`).

**Cost.** While a segment can't be removed at all, the log grows, and the node logs an error each second.
