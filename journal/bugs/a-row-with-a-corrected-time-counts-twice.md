# A row with a corrected time counts twice, once its ID is forgotten

State: fixed

**Found by** a review of the code.

**How it showed.** Three live events are an hour old. A file has only one of them, 7 minutes earlier. The import succeeds, and the card has 4 events for 3, complete.

**Cause.** The row lies outside every span, just as a new one does. A span's checksums are sums, so they can't show whether one ID is among several.

**Fix.** A corrected time that falls into a span is refused anyway, and spans leave wide gaps only where traffic is sparse. There, IDs are cheap to keep.
So a shard names the first 64 live or streamed updates of each span, by a hash of their ID and fields, and keeps about the last 4,000 (`internal/engine/sparseevents.go`).
An import that has such an event at another time is refused, with the repair that covers both. A row with another ID or other values is never refused for this.

**Dense traffic.** That left the row whose event came after the 64th of its minute, or was imported and isn't in its note's sample: 101 of 100, complete.
The file and the ledger are then the same as for a new event, apart from sums that can't be taken apart. These ways were rejected:

- Keep a hash of every ID for the longest `keep`. At 400,000 events a second, 8 bytes each are 276 GB a day for each copy and entity type.
- Require `--disjoint` for every import whose files don't account for all spans. That is nearly every import into a cluster in use, so the flag would be given by habit, and would then also pass over the checks that do work.

A narrower refusal was rejected on paper too: of rows whose own entity has saved events that the files don't account for. That is every active card in the manual's way of going live, and in every import of late records.

The narrowest form of that was built. It refused an import only if the cluster recognised none of its rows, and *every* row's entities had events in unmatched spans with forgotten IDs. It left out spans of one event, and those of small imports, whose notes name all their rows.
It caught this case, and named `--disjoint` or a repair. But it also refused true files in five of the package's tests, such as one of 116 rows for known cards, and one in `TestImportsKilledAndRunAgainMuchLater`. And one row of a new card would have let corrected rows through beside it. So it was dropped.

No better test of the ledger exists. For a given time, `Tally.Add` maps IDs one to one onto its terms. So for any row and any span of two or more unknown events, some other IDs give that span's checksum with the row among them. A fix must keep the IDs.

So the second fix is a refusal, narrowed by four tests (`internal/tools/backfill/lonerows.go`). It names `--disjoint` and a repair.

| The import is refused only if | That lets this pass |
| --- | --- |
| the cluster recognises none of its rows | going live, whose export overlaps; a rerun; a file that has grown |
| it has at most 256 updates, as many as a note names, or no row is shown to be new | a history that is imported one period at a time |
| some span has forgotten IDs, and events that neither the shard nor a complete note names | small imports after small imports, and beside sparse traffic |
| some row's own entity has data in such a span | files of new entities |

It takes *some* row, where the dropped try took *every* row, so a new card no longer lets a corrected row through. Two of the package's tests, with ten true rows for a known card, now give `--disjoint`. So must a small daily file
after a large import. That is the price.

**Larger files.** The size was first the whole test, and an independent tester's 800 corrected rows of 2,000 counted twice. Refusing every import of which no row is recognised would stop the manual's advice to load one period at a time.
So a larger file passes only on evidence: one of its entities has no unnamed past, it has more updates than that past has events, or it is so large that an earlier import's sample would have about ten of its rows.
A real day's export has a new card, and a month is as large as the last. One of a closed set of entities, beside live traffic, needs `--disjoint`. An import asks each shard about up to 256 entities, and stops at the first new one. That was not timed.

**The limit.** Only the IDs could find a corrected time in a larger file of other events, beside rows that the cluster has, or in a named event whose values have changed too. The manual says so.

**Test.** `TestARowWithACorrectedTimeIsRefusedUntilItsRepair`, `TestAStreamedRowWithACorrectedTimeIsRefused` and those of `lonerows_test.go` in `internal/tools/backfill`.

**Cost.** Up to about 80 KiB of memory for each copy of a shard and 56 KiB in its snapshot, one comparison for each saved update, and one more query for each shard of an import. None of that was timed.
