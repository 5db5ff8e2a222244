# A flood's oldest events are flagged for only a minute if their sender is killed

State: fixed

Found by a code review.

**How it showed.** It has been seen only in a test. A node counts more unsaved events of checks than its 16 MiB for them hold, and their sender is killed before it has saved or marked them. Checks of the oldest events' entities are incomplete for 40 to 80 s, and then short and complete. The events were refused, so their callers were as a rule told `unknown`.

**Cause.** `keptUpdates.dropOldest` keeps only a filter of the entities. A mark needs the key, the ID and the time.

**Fix.** A copy keeps those three for each event that it drops, in up to 16 MiB more (`internal/replicaset/pendingdropped.go`). After 40 s a primary logs marks for those that the shard still lacks. Past that budget, it logs a filter of the entities at once.

A handover passes those lists on, with the events that its 1 MiB has no room for, once the cluster has rules 4.

**Rejected.** Marking each event as it is dropped. A shard lists only 2,048 marks, so after a short flood whose events are all saved in the end, the rest would flag their entities until a repair.

**Cost.** Up to 16 MiB on each node during a flood, and as much in its handovers.

**Test.** `TestAnEntityWhoseHintsWereDroppedStaysFlagged` in `host`. The marks and their tests went when a check became [one operation](../one-operation.md): only flagged answers count such an event.
