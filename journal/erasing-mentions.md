# Erasing a key where other entities hold it

**Decision.** `lately erase` searches every shard for hashes of the erased keys, erases the entities whose longer keys hold one, and
blanks the value in sequences and lists. Import and repair ask the erased entities' shards first, and keep the keys out.

## The problem

An erased merchant stayed readable in every account's last actions, and `[card, merchant]` entities could not even be found. Only an
entity's own shard knows that it was erased, and the entities that hold its key are on all the others.

## Options

All but the last were only reasoned about.

| option | why not |
| --- | --- |
| Tell every shard of every erasure, and filter at write time | It alone would stop a late retry too. But it costs a lookup for each key field of each live update, and at 192 shards about 30 KB for each erasure, for good. |
| An index from a value to those that hold it | It doubles the updates of every event, for an act that is rare. |
| Let the sweep remove the values | Copies sweep at different moments, and would give different answers. |
| **A search in pages, by the tool** | It reads every sequence that can hold the field, so it suits a file of keys, and not a call of the API. |

Removing the item was the first plan. That would have shortened "the last 50 actions" of an account that had nothing to do with the
erasure, with nothing to fill the place. The item stays, and loses one value.

The search and its commands carry keyed hashes, so the log doesn't get the key back just when it should leave.

## What the first search missed

- It looked only in the entity's own key field, so an erased account stayed in others' lists of payees. The schema has no references, but a
  named check's `key` says that a field holds such keys, and those fields are now searched too.
- It succeeded while a stream was behind, whose backlog then brought the key back. It now waits for the streams, and fails if one stays
  behind. Waiting without a limit would have left the mentions that can be removed in place for as long as the outage.

## A wrong guess

An import at first left out the updates whose longer keys held an erased one. The shard's ledger then no longer agreed with the file,
and the next import of that file was refused. Those updates now go with no inputs: they are counted in the ledger, and store nothing.
