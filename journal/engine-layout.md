# One packed record, until an object becomes a tree

**Decision.** An entity is one packed record, in which each object is a sorted run of rows. A run that outgrows the record
becomes the leaves of a B+tree, so counters, sets and sequences share the code for growth, expiry and snapshots. Whether a
fill is complete is now decided by [the ledger](history-ledger.md), which came after this page.

## The problem

Most entities hold a few dozen bytes, and a few hold millions of members. The aims were 900 bytes an account after 100
events, and no step that takes time in proportion to a size.

## One structure for everything large

A counter, a set and a sequence are each a sorted run of rows. Past a size, the same bytes become the leaves of a
B+tree, so each kind is coded once, and growth, expiry, snapshots and compaction are coded once for all three. Blocks
are allocated to fit, so a half-full leaf wastes nothing: the 16-million-member set takes 9.2 bytes a member, 8 of
them its hash. A hash table for large sets, which I only reasoned about, would save a miss or two, but needs slack and a
second way to be walked. Hashes are even, so the tree guesses each branch instead of searching.

## Where the bytes of an account were

200,000 Tallowmere accounts after 100 events each, swept:

| bytes an account | first version | now |
| --- | --- | --- |
| the account's sequence | 439 | 390 |
| all counters and sets | 269 | 269 |
| keys, headers, index and rounding | 203 | 198 |
| the pool's free space | 127 | 64 |

The sequence shrank in two ways. Strings that the schema's conditions name are sent and kept as one byte, from a list
that is frozen when the sequence is added. And an item of up to three bytes has its size in two bits of its time gap.

A dictionary of common strings for the whole shard would save perhaps 25 bytes more. I rejected it unbuilt: an erased
person's address could stay in it, a snapshot would need its own cut of it, and each answer would have to carry it.
Strings are stored once for each record instead, with a count of uses. An answer is then one copy of the stored bytes.

Slabs belong to the node and not to a shard. With 384 shards and 50 block sizes in use, even 4 KiB slabs would strand about
190 bytes an account at this size (calculated). Growth leaves a fifth of the pool in holes, and the sweep takes that back.

## Expired must stay expired

Copies trim at different moments, which is harmless until the horizon moves *back*: a `keep` is raised, or a wrong
stamp is reset. Then one copy still has buckets that another dropped, and an import to fill them would double on one
copy only. Trimming everything at the change would take time in proportion to the shard. So each block notes an era,
each such change starts a new one with its horizon, and a block is trimmed to that horizon before it is next written,
and read as if it had been. The property test runs one copy that is never swept beside one that is swept and reloaded
at random.

## Filling an object without doubling it

My first idea was to salt the IDs of an import for chosen objects, and take only events from before the object was
added. That doubles late events: one stamped before the change but saved after it is in the object already, and ID
memory has forgotten it by the time anyone imports. Leaving out the last five minutes would fall short instead. So an
unfilled object keeps the IDs of all events before its start, whichever way they came. It is exact, and costs memory
only until the object is marked filled.

## Floats are not names

At first every cell of bytes could become one of a run's names, floats included. They rarely repeat, and a new name
moves the run's items once when it comes and once when it goes. With strings only, `api` took 1,164 bytes an account
instead of 1,185, and `game` 978 instead of 1,017.

## The last bytes at node share

1,875,000 accounts in 384 shards took 865 bytes each in blocks, and two of the parts were a surprise.

| bytes an account | |
| --- | --- |
| sequences: items; names | 235; 128 |
| counters and sets, and the sections' headers | 298 |
| keys and records' headers | 78 |
| **the index** | 58 |
| **the import's notes**, 5 bytes for each chunk in each shard | 49, and half that with 192 shards |
| rounding | 18 |

Segments fill at one rate, so all had just split and were 46% full. They are now allocated to fit. That saved 12 bytes
an account at the small size, and the longer searches cost an update 2%.

Just after an import the pool held another 130 bytes an account in holes. Records grow through the block sizes like a
wave, and leave thin slabs behind. The sweep needs three passes to close them: one to trim, one to pack each size, and one
to move slabs down. At 3% of a core that was three minutes. Hurrying whenever there are holes would cost a busy node a
quarter of a core, and bring back the [spike at the window's edge](window-edge.md), so only a quiet node hurries. One node
at node share then went from 1,139 resident bytes an account to 907 in 50 s, of which 832 are the pool's.

## Long keys in the log

`api` logs 105 bytes an update, of which 53 are its key. In entries of 10 ms at 200,000 events a second, a reference to
an earlier update's key would save 25 of them, and 2.5 of Tallowmere's 38. That leaves `api` at about 160 bytes an
event, and a node would have to encode a batch again to cut a hot entity out of it. I counted this and didn't build it.
