# Repairing a live cluster

**Decision.** The tool lists what each shard holds of the period, has it removed in small numbered steps, and then sends the true
events. The shard flags the period from the first step to the last, and afterwards flags only the entities that it could not make
exact.

## The problem

Wrong units, a wrong time zone, ten minutes of garbage and the gap after a restore had no cure but waiting for `keep` to pass.
A correction has to take things *out* of counters, sets and sequences, on three copies alike, while checks keep their 8 ms.

## Options

All but the last were only reasoned about.

| option | why not |
| --- | --- |
| Send the negative of each wrong event | It needs the wrong events, which nobody has kept, and a set or a maximum has no negative. |
| One entry that disowns the period, as raising `keep` does with its eras | It is instant, but every read of a tree's running totals would have to subtract holes until the sweep had passed. That is a cost on the hot path, for good, for a rare act. |
| Entries that each clear "the next slice" of the shard | Copies order their records by secrets of their own, so the same entry would clear different entities on each. |
| One entry for each entity, with its whole new contents | Atomic, but a bot's set of 16 million members doesn't fit an entry, and live writes during the export would be lost. |
| **The tool lists buckets and members from the primary, and names them in its commands** | Every step is bounded and the same on all copies. It moves the period's row keys over the network twice. |

A step is decided by what the part holds when the step is applied, not when it was listed, so live writes need no pause.

## What can't be exact

A set keeps only a member's last sighting. If that was garbage, an earlier true one may have been hidden. My first plan flagged
every set of the shard for a whole `keep`, which would have made a repair of ten minutes cost a day of incomplete answers.
Instead each listed member travels with its last true sighting from the files. Only a member that has none leaves a doubt, on its
own entity, and only if the ledger has anything from before the period. Filling the gap after a restore removes nothing that
doesn't come back, so it leaves no doubt at all.

Such a repair at first exited with 0, since no wrong event remained, although a count could be too low. It now fails, and prints the period that
holds the displaced events. The shards' own count of doubts can't decide that: they also doubt a full sequence whose items all come back, so every
repair of wrong units would fail. The tool asks again about only the parts that the files don't replace. A second run finds nothing to remove,
so the first leaves a note in the catalog.

A bucket that the period cuts through is replaced only if the ledger shows nothing in the rest of it. Otherwise it is left and flagged,
and [a second repair](repairing-an-open-bucket.md) can replace it.

## Waiting or refusing

A period that late events can still reach is refused. Waiting five minutes looked friendlier, but the files were exported before
the wait, so the repair would have dropped whatever arrived during it.

For named entities I first ended the period at the files' modification time. A copied file then silently erases everything since
its export. The period now ends after the files' newest event, and the command says if it kept newer ones.

## How it is tested

`TestAnyPathGivesTheRightNumber` runs the real tool against real shards, two copies each, with a made-up clock. On its first run 9
of 60 seeds failed: a member's true sighting was written back although its entity had been erased. A further 300 seeds found that
an import could be refused halfway after a lost reply, and that a fill could not be resumed if only one of its objects had been
marked. 600 seeds then passed.
