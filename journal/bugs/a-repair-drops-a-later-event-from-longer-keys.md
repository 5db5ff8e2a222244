# A repair drops a later event from an erased entity's longer keys

State: fixed

Found by a code review of the erasure's other bugs.

**How it showed.** A shop has an event that is stamped 50 s ahead, and is erased. A second later it has another, which is acknowledged and counts. A repair of that minute, from a true export, kept the second event
for the shop. But the pair of card and shop went from 1 to 0, complete, and the card's sequence lost the shop from that item.

**Cause.** A job asks the erased entity's shard which rows are erased, and kept only the latest such time for each key (`erasures.add` in `internal/tools/backfill/erased.go`). It withheld every earlier row from
longer keys, and blanked every earlier item. But in the minute after an erasure, erased and later events interleave.

**Fix.** `erasure.Extent` holds the erasure's own time, and each later time at which the shard rejects a row. Jobs withhold and redact by that, as [the erasure's search](an-erasures-search-takes-later-events.md) does.
While an upgrade is under way, shards can't tell the time, and an import goes by the latest row. Repairs are refused then.

**Test.** `TestARepairKeepsALaterEventBesideOneThatWasStampedAhead` in `internal/tools/backfill`, which failed before.

**Cost.** None measured. The query for each erased key's time was made before too, for the blocklists.
