# A load without `--as-of` brought an erased key back

State: fixed

A table is exported, a customer is erased, and the export is then loaded. Without `--as-of` its rows had the present time, which is after the erasure, so the customer's row came back. So did their key in other rows' fields.

**Fix.** Before such a load changes anything, it asks the shards how many of its rows have a key that was ever erased. If any has, it is refused, and asks for `--as-of`. That costs a second pass over the encoded rows, and only in a cluster that has erased something.
A blocklist that has overflowed no longer knows the keys in fields, so the load then asks each such key's own shard, as an import does.

**Considered and dropped.**

- Leaving those rows out needs no refusal, but a card that was erased and is blocked again would then have no row, unflagged.
- Asking only about erasures since the last load misses an operator who goes back to an older file.
- A file's time shows nothing, since a copy renews it.

**Wrong guess.** The first fix refused a load if a blocklist had overflowed since the last one. That refused healthy exports, and let an export from before the last load bring a key back in a field.
This was listed as a limit, "since the cluster no longer knows that key". A second reader saw that the key's own shard never forgets it.

**Tests.** `TestAnExportOfUnknownAgeBringsNoErasedKeyBack`, with `TestAnEarlierSnapshotBringsNoErasedKeyBack` and `TestAnExportOfUnknownAgeBringsNoKeyBackThatHasLeftTheBlocklists` for the fields.
