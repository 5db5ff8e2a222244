# An object on disk is a file's entry plus deferred updates

**Decision.** The engine has one meaning for every object. An update to one on disk is appended to its record, and a read or a merge replays it in a private workspace, with the ordinary write code.
A command that must read contents first brings the entity into memory. [Objects on disk](objects-on-disk.md) has the designs that lost to this one. This page has the choices inside it.

## What it costs

`go test ./internal/engine -run - -bench Year -benchtime 1x -accounts 20000 -shards 1` imports a card issuer's year, and lives through four more days. Its files are in memory, so it leaves out all I/O. One run each, on a busy machine:

| for one copy | in memory | on disk | the throwaway prototype |
| --- | --- | --- | --- |
| the engine's bytes for an account, at the hourly peak, without IDs | 5,868 | **332** | 320 |
| files, for an account | | 5,943 B | 6,151 B |
| merges write, for an account a day | | 4,463 B, as three rounds fell in four days | 6,200 B |
| an update, alone in its entry | 1.07 µs | 1.02 µs | |
| an imported update | 0.53 µs | 0.65 µs | |
| a check of 31 questions | 9.3 µs | 35.7 µs, and 3.9 reads | 40 to 58 µs |
| a checkpoint, for an account | 5,550 B, loaded in 4.8 µs | 257 B, in 0.45 µs | |

A merge does 300 to 470 MB/s on one core, in slices of under 0.7 ms at p99. With the days 155 times faster (`-speedup 155`), replay is the largest part of reads and merges, at two fifths of their time.
Copying the unchanged entries, instead of trimming each, then took a seventh off the merges' time. With daily merges it gains nothing, since those trim everything.

A schema with nothing on disk gives the same answers and digests as before. In three runs of `enginebench`, an update took 0.99 to 1.00 times as long, a check 1.01 to 1.05, and a check with its event 1.00 to 1.02.
That is at most 0.3 µs a check.

## Choices

These were reasoned, and the alternatives not built, unless a row says otherwise.

| question | chosen | rejected |
| --- | --- | --- |
| Where does a read replay? | In a second `recordState` with one record, under the read lock. | In the shard itself, as the prototype did. That took the write lock, and changed the stamp. |
| How does a merge mark its cut? | Each deferred update has a *generation*, a counter of the copy's own that takes a byte or two. A commit swaps one pointer, and memory is freed afterwards. | The log index takes five bytes, and a follower applies many entries at one index. |
| How do rare commands get their entities? | The three functions through which they reach an object adopt it. A separate pass foresees the keys, so that the node can read without a lock, and changes no result. | To require that pass, and panic if it misses a key. Some twenty places read objects, several only under conditions that an earlier command of the entry can change. |
| How does an object move to disk? | A section in the record overrides the file, object by object. So nothing happens until the next merge. | One flag for the whole entity. Moving a second object would have made each live update read the first. |
| And back? | Two merges of each range. | A refusal, which was built first. Lowering a `keep` under an hour was then impossible, and the tests of history do that all the time. One merge misses what was deferred during it. |
| How does a backup carry files? | Verbatim, after the snapshot. A restore checks them and writes them to disk. | As ordinary records. A restore would need the year in memory, or merges in the midst of it. |
| How does a year load in one pass? | The importer already goes shard by shard, so merges wait until it has left the shard. Three nodes imported 2 million events, and the one that was watched wrote exactly the size of its files. | Sorting by hash in the importer. Resuming an import relies on the order of time. |
| What if a record fills up while the disk stalls? | Its updates spill to a map. | A read inside the update, which was built first. About 500 attempts on one cold card would have stopped its shard. |

## An erasure rewrites every file

The plan was to merge only the files with a tombstone or a redaction. That keeps erased bytes. A search sees what counts, on one copy. A file may hold the key in an item that a deferred update
has displaced, or that expired after this copy's last merge and before the primary's. In memory the sweep removes such items within minutes, so the question never came up.

The search itself reads every file on the primaries. Putting each entity together took 12.7 µs an account for a card, and 21 for a merchant, where memory takes 1.2 and 9. Passing over the entities
that can't hold the field made that 2.4 and 14.

Each copy could instead scan its files for the erased hashes, and rewrite only those with a hit. That saves the writes and not the reads, and is worth building for a large cluster that erases all day.

## The test that holds it together

`TestAShardOnDiskEqualsOneInMemory` gives one log to two copies: live events, streams, imports, fills, schema changes, erasures, redactions, repairs, splits, rewinds and restores. One copy is merged a step at a time, swept,
saved, loaded and transferred. Outcomes, answers with and without pending events, previews and digests must agree.

Seventeen rules were then broken on purpose. Four seeds and the small tests caught fourteen. The other three need a coincidence, such as an entity that grows large between a listing's two passes, and each got a test of its own.

The tests of package `history` drive the real tools, and now keep one copy of each shard on disk. They found what the engine's test could not. The eraser took the first part that a shard listed for a place as its oldest item.
With a later mention in memory and an earlier one in a file, it left the erased key in an answer.

The engine test's disagreements that took longest were not about the disk. No earlier test had compared a swept copy with an unswept one under all of those commands, and it found two old bugs:
[a count that an erasure lowered twice](bugs/an-erasure-lowers-a-sets-count-twice.md), and [copies that differed after `max_members` was lowered](bugs/copies-differ-after-max-members-is-lowered.md).
