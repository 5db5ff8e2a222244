# A moved shard holds a node after its time was set back

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** All clocks were a day ahead. One node was down while `lately recover` set the time back, and its copies were replaced. Once it had returned and become a primary, it refused calls with "this node's disk lacks acknowledged writes" until it was restarted. `lately status` was clean.

**Cause.** The entries that it replayed had later stamps than the archive's end, which [holds a node's calls](../the-archive-as-a-witness.md) until the copy meets the entry that sets the time back. A copy whose shard has moved away never meets it.

**Fix.** The node forgets the contradiction of a shard that it no longer has, if that shard's last stamp is in the future. Any other contradiction stays, since it may be the only trace of a rollback.

**Test.** `TestOnlyAShardThatMovedAwayWithItsTimeInTheFutureCeasesToHoldTheNode` in `internal/archive/crosscheck`.

**Cost.** None.
