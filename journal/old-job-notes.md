# What the catalog forgets of old jobs

**Decision.** The newest 4 MiB of job records stay whole. An older one has its sample cut from 256 events to 8, and is dropped once its
events have passed every object's `keep`. A record whose events can still count is never dropped: if those fill the 32 MiB, the next job is refused.

## The problem

Each import, fill and repair left a note of up to 3.7 KB for good. After about 8,000 jobs, which is a year of hourly imports, the catalog
refused all further ones, repairs included.

The [ledger](history-ledger.md) keeps a plain import from counting twice without any note. A note is needed for two things that a ledger
can't see: a file whose times have been shifted, and a `--disjoint` import that is run again.

## Options

| option | against it |
| --- | --- |
| Keep the newest thousand | An older `--disjoint` import that was run again would count twice, and so would an older file in another time zone. |
| Drop only what has expired | It is safe, but with a `keep` of 400 days hourly imports fill the catalog first. |
| Merge old notes into one sample | The lowest hashes of a large file push out all those of a small one. |
| **Shorten old notes, and drop expired ones** | An old note knows its own file, and most files that hold half of it, but may miss a small overlap with shifted times. |

A sample is sorted by hash, so its first 8 events are a sample too. The tool says where a note may be cut, and the catalog needs to know
nothing of its format. Notes of the first release name no such place, and stay whole. By calculation, a short record counts for about 440
bytes, so 65,000 fit. A file that holds half of an old one is missed once in 256 times.

A job of the API is dropped by the same rule. Its shards remember its chunks for good, so one that comes again still counts once.

## A trap

A note's name held the number of jobs in the catalog, which made it unique while none was ever dropped. Shards know the chunks of a
`--disjoint` import by that name. With a count that can recur, a file that a repair had removed could have been called "already saved". The
name is now a hash of the note and of the newest name before it.
