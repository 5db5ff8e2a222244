# A bot hangs the Go client that carries it

State: fixed

Found by an independent check of a record.

**How it showed.** A bot sent 20,000 checks a second through one client, to 14 nodes on one CPU. That client's other checks, with a timeout of 200 ms, took 1.8 to 5.8 s. Another client's trusted answers lacked attempts that had ended over a second before.

**Cause.** Each reply to a rerouted operation released its shard's whole queue. While the node was backed up, every operation went straight back, which took 86% of the client's CPU.
And a client named a failed check's keys only while a node asked for cuts, on a connection where the names waited behind thousands of reads.

**Fix.** A release stops at the first operation that returns to its queue. The client watches the event of every check that ends as `unknown`, and sends names past a deep queue, on its other connection.
It also names a key that it gives up for want of memory, since the mark may be slow: without that, 1 answer in 709 was still short. [The outbox](../one-outbox.md) has the rest.

**Tests.** `TestTheRepliesOfABackedUpNodeDoNotEachSearchItsQueue` counts the work: 200,000 looks before. `TestTheKeyOfAnyFailedCheckIsNamedWhileItsPrimaryLacksTheUpdate`, `TestNamesDoNotWaitBehindADeepQueueOfReads`
and `TestTheKeyOfAnUpdateThatHasNoRoomIsNamed`, all in `internal/client`.
