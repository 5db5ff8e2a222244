# Imports brought erased keys back once the blocklists were full

State: fixed

**Found by** an independent tester, with an exact model of every answer.

**How it showed.** On a cluster that had had 65,536 erasures, one chunk with a payer and a payee put 10 erased accounts back into a device's sequence and into longer keys. Four senders at once revived 152 of 200 cards.
An import that outlasted an erasure of 70,000 cards revived 65,536, and both commands exited with 0.

**Cause.** A sender put a chunk's erased keys on the blocklist with one command for each field, and sent the chunk afterwards. Those keys had the oldest cutoffs, so the very next command evicted them.
And a job looked for erased keys only at its start, and trusted the blocklists for later erasures, however many there were.

**Fix.** From rules 6 on, [the chunk carries its erased keys and the time of their lookup](../erased-keys-in-chunks.md), and the shard enforces both when it applies the entry.

**Test.** `TestChunksBringNoErasedKeyBackThroughFullBlocklists`, `TestAKilledImportLeavesNoErasedKeyInEitherOfTwoFields` and `TestHistoryThatWasLookedUpBeforeAnEvictedErasureIsRefusedUntilItIsSentAgain` (`internal/tools/backfill`).
`TestAnImportGoesOnBesideOrdinaryErasuresThoughTheBlocklistsAreFull` shows that healthy use isn't refused.

**Cost.** One more entry on each shard for each field of an erasure. Once a blocklist has evicted an erasure, its shard refuses earlier history from the programs of version 5, which can't say what they have looked up, [if an entity can hold such a key](an-upgrade-refuses-harmless-imports.md).
