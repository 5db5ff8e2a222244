# A flood's oldest events are flagged for only a minute if their sender is killed

State: open

Found by a code review.

**How it showed.** It has been seen only in a test. A node counts more unsaved events of checks than its 16 MiB for them hold, and their sender is killed before it has saved or marked them. Checks of the oldest events' entities are incomplete for 40 to 80 s, and then short and complete. The events were refused, so their callers were as a rule told `unknown`.

**Cause.** `keptUpdates.dropOldest` keeps only a filter of the entities. A mark needs the key, the ID and the time.

**Fix.** None yet. Marking each event as it is dropped would work, but a shard lists only 2,048 marks. After a short flood whose events are all saved in the end, the rest would flag their entities until a repair. That was judged worse, and not built.

**Test.** `TestKnownTheDroppedEventOfADeadSenderIsMarked` in `host`, which is expected to fail.
