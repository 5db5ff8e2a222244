# Erasing a key where other entities hold it

**Decision.** `lately erase` adds hashes of the erased keys to a bounded blocklist on every shard, and then searches every shard for them.
It erases the entities whose longer keys hold one, and blanks the value in sequences and lists. Import, fill and repair also ask the erased
entities' own shards, which never forget.

## The problem

An erased merchant stayed readable in every account's last actions, and `[card, merchant]` entities could not even be found. Only an
entity's own shard knows that it was erased, and the entities that hold its key are on all the others.

## Removing what is there

All but the last were only reasoned about.

| option | why not |
| --- | --- |
| An index from a value to those that hold it | It doubles the updates of every event, for an act that is rare. |
| Let the sweep remove the values | Copies sweep at different moments, and would give different answers. |
| **A search in pages, by the tool** | It reads every sequence that can hold the field, so it suits a file of keys, and not a call of the API. |

Removing the item was the first plan. That would have shortened "the last 50 actions" of an account that had nothing to do with the
erasure, with nothing to fill the place. The item stays, and loses one value.

The search and its commands carry keyed hashes, so the log doesn't get the key back just when it should leave. The first search looked only
in the entity's own key field, so an erased account stayed in others' lists of payees. The schema has no references, but a named check's `key`
says that a field holds such keys, and those fields are searched too.

## Keeping it from coming back

The second release had only the search. An event that was stamped before the erasure and arrived after it was rejected as `erased`, and
yet put the key back into sequences, lists and longer keys, because its other updates went to other shards. Sizes here are computed.

| option | verdict |
| --- | --- |
| The client redacts after an `erased` outcome | The key is stored until it does, and for good if the client dies. Every client and the consumer would need the admin right. |
| The command waits until no earlier event can come, and then searches | Right, and needs nothing of the shards. But each erasure takes five minutes, or a whole outage of a stream, and a later `POST /v1/import` still brings the key back. Kept as the fallback. |
| Every shard remembers every erasure for good | At 192 shards of three copies, 9 KB for each key, and it grows with the fleet. |
| A record for each blocked value, as for other notes | It needs no new snapshot state, but takes about 55 bytes for 16, and a queue to expire by. |
| **A sorted list of 65,536 hashes on each shard** | Chosen. At most 1 MiB a copy. It drops the oldest only when it is full, and never one that a live event or a stream could still precede. |

We first rejected filtering at write time for the cost of a lookup in every live update. That was wrong: only an update that is older than the
newest erasure needs the lookup, and the shard already made that comparison. The blocklist also replaced the command's wait for streams,
which had failed after 15 seconds whenever one was behind.

Jobs that read files can't rely on a bounded list. They asked about the entities for which they had updates, and so missed the card when
they repaired one account, filled one object, or met a payee. They now send a probe for every entity that a row names.

An import at first left out the updates whose longer keys held an erased one. The shard's ledger then no longer agreed with the file,
and the next import of that file was refused. Those updates now go with no inputs: they are counted in the ledger, and store nothing.

## Events that are stamped ahead

An entity may have an event that is stamped up to a minute after its erasure, and a retry or a repair must not bring that back. A table of
256 slots knows which entities have such events. Entities that collide share the later time, so with 6,000 cards stamped 50 s ahead,
93 of 100 other cards had their next event rejected after an erasure.

| option | verdict |
| --- | --- |
| An exact table | One sender with a fast clock makes it as large as a minute of traffic, in every checkpoint. An entity with one such event of its own is still blocked. |
| Erase only up to the present, and let remembered IDs reject retries | A repair or a later import brings the event back, once its ID is forgotten. |
| **Keep the table as a bound, and below it admit events whose IDs are new** | Chosen. Each admitted event gets a note, so that a repair keeps it. The live path costs nothing more. |

Those notes last for good, but only an erased entity's events of one minute can have them. The property test found what remains: a new event
in that minute which first comes by a file, when the ledger can't show that it is new. It is taken for erased, which errs toward privacy.

## Saying what matched

The command reported every line of its file as erased, even a header or a list with bullets. It now looks each key up first, and fails if
nothing matched. Refusing before any change was the alternative. But a key that is absent must often be erased all the same: after a restore,
or before history is imported. That would have needed a flag, whose omission leaves personal data in.

At first a key that an earlier erasure had named counted as a match, so that a second run succeeded. But then so did the second run of a wrong file,
since the first had recorded its keys. A shard's note doesn't say whether the entity existed, so only what a run erases itself counts now.
