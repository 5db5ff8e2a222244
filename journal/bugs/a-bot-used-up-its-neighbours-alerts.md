# A bot used up the turns of its neighbours' alerts

State: fixed

A fetch of a partition had 256 turns, first come, first served. A bot took them all, and ordinary cards with two records in that fetch were then `undecided`, as `hot_key`. Without turns only a key's first record in a wave was checked.
So a second bot whose whole burst fell into one wave was checked once, at a count of 1, and never `met`.

**Fix.** A key gets 64 turns in a fetch. If it has more records, its last one always gets a turn, even when the consumer is behind.

A bot sent 300 records a second for 20 seconds, and 40 cards in its partition paid three times each. The rule fired on each card's third record, and on every third of the bot's.
These are one run each, on cores of an Intel Xeon (family 6, model 207) that were busy with other work.

| | the cards' alerts, of 40 | their undecided records | their longest delay | the bot's alerts, of 2,000 |
| --- | --- | --- | --- | --- |
| before | 16 | 48 | 7.3 s | 860 |
| after | 40 | 0 | 4.0 s | 370 |

**Judging all of a bot's records** was thought through, and not built. A key's records could follow each other as checks that save after, with no commit in between, and be passed together.
But a consumer that repeats them, after a crash or beside a rival, counts the later ones too. It could tell from the next record's being a duplicate, except that a retry of a pending event isn't called one,
and that every record is one if live checks bring the same events. The first needs a new verdict from the shards, and the second an offset inside the check's own command.

**Test.** `TestABotGetsItsFirstAndLastRecordsCheckedAndCostsItsNeighboursNone`.
