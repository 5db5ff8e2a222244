# A relayed annex filled its receiver's heap

State: fixed

Found by an independent tester, in the unreleased change that added [annexes](../an-annex-for-new-entries.md).

**How it showed.** n3 had 280 MB in annexes when n2 was killed. n1 started with `--memory 100MiB`, and peaked at 592 MiB, against 178 without annexes. With 500 MB, no shard had a primary after 100 s.

**Cause.** There were two. A copy keeps unapplied entries in memory, and relayed ones are applied only after the election. Mending that changed nothing, and a heap profile showed the other:
a node moves uncommitted entries to its log's end, so that it can trim. It read the whole relay back for that, again and again.

**Fix.** A copy evicts what it has been relayed, and asks for more only after its fsync. It moves no entries during a relay, nor over 64 MiB of them, nor while its disk is behind. The peak with 280 MB is now 220 MiB.

**Cost.** If a relay of over 64 MiB is cut off, its receiver trims no log until that shard has a primary.

**Test.** `TestARelayedAnnexDoesNotStayInMemory`.
