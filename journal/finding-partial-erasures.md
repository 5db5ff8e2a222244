# Finding an erasure that only some shards have

A backup, an archive and a recovery all cut the shards' logs at different moments, so they can leave a part of an erasure. Shards keep only hashes, so nothing can finish it without the operator. But they can show it:
each counts its blocklist's values by cutoff, and by whether their search has ended. Release a680ff8b did so only after a promotion, and a [restored backup passed its vouch](bugs/a-restored-backup-serves-erased-keys.md) with an erased card in 200 devices.

Running the same comparison after every takeover needed two changes.

## Which values count

The counts had two sources of false refusals, which recoveries would have made common.

- An import blocks an erased key only on the shards that its events reach. If the schema has gained a place for the key, the shards' counts differ for good.
- A value counted as unended if the shard's list of recent searches lacked it. That list is cut after five minutes, and a quiet shard's loss begins at its last event, which may be hours earlier. Two whole erasures were enough for a refusal.

| Option | Why not, or why |
| --- | --- |
| Count only the values of each type's own key | Our first plan. A blocklist's entry mixes its place into the hash, so the shard can't tell them apart. |
| Let a shard have more values than the others | Tried for the last release. It also passes a second key's repeat that has reached only some shards. |
| Keep the list of searches for good, and compare only that | Exact for new erasures. But older backups have only the blocklist, so both comparisons would stay. |
| **Note which entries have had no search** | Under rules 7 a shard lists those that an erasure has imposed, until its search ends, and those that an import has added. Every other entry is whole, with no guess from its age. |

The second list also closes a false pass: an import could give a shard the very entry that it had lost. Each list is at most as long as the blocklist, and both are usually empty.
An import under earlier rules left no such note, so its entries can still cause a refusal, which a repeat ends.

## Which period

The promotion took it from the map, which a recovery doesn't write. Now each shard that awaits a vouch gives its own: from the start of its loss to two minutes after it took over. It doesn't grow with the gap, or the
erasures of a busy cluster could hold the vouch off for ever. A repair may precede the vouch and end the loss, so the shard remembers what such repairs have covered.

Comparing whole blocklists would need no period. We didn't, because a clock that was once set back leaves each shard's entries with different times, and every later vouch would be refused.

## Who is stopped

The vouch and `restore --erasures-repeated` refuse any partial erasure. An archive's restore that needs no word of the operator refuses only one that some shard saw end. Otherwise a call that had failed months ago, and was never run again, would keep payments waiting.
