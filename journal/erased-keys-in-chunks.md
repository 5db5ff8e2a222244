# A chunk of history carries its erased keys

**Decision.** A chunk's header has the erased keys that it names, and the time at which its sender looked them up. The shard puts those keys on its blocklist in the chunk's own entry.
It refuses the chunk if it may have evicted an erasure that came after the lookup.

## The problem

Once the blocklists were full, [imports brought erased keys back](bugs/imports-revive-erased-keys.md). The sender blocked keys in one entry and sent their chunk in another, and the shard checked nothing in between.

## Keeping the keys blocked

All but the last were only reasoned about.

| option | verdict |
| --- | --- |
| Evict by the time of insertion, and not by the cutoff | It makes the race rare, and doesn't end it. |
| Pin the entries until their chunk has come | A killed sender leaves its pins, so they need a timer, and a paused sender outlasts any timer. |
| The sender blanks the cells itself | It needs no room. But lists, longer keys and doubts would then have their rules twice. |
| **The entries go in the chunk** | Chosen. It also saves a round trip for each field. |

## Erasures after the lookup

| option | verdict |
| --- | --- |
| Refuse if any entry was evicted since | On a full list every erasure evicts one, so no long import would end. |
| Refuse if an evicted cutoff is later than the lookup | It misses a repeat, whose cutoff is old and is evicted first. It also misses an erasure that had its cutoff at the lookup, but had not yet dropped its entity. |
| The same with a minute's margin, and a stamp for older cutoffs | Safe. But in seven existing tests an import that began just after the lists had filled waited five minutes for room, and was then refused. |
| **That, bounded by the stamp of the last cutoff** | Chosen. It takes three stamps on each shard. |

The argument needs an entry on every shard between the entity's drop and the search, so an erasure now imposes its cutoff once more there.

A refused command exits, and its rerun looks the keys up again. Looking again inside the job would need all of its shards' updates in memory while others hold theirs.
