# Whose duplicate is it?

**Decision.** A batch carries a salt, which [has 47 bits under rules 7](bugs/two-clients-draw-one-salt.md), and every copy keeps the hashes of recent batches in memory. So a shard can tell
a client's own resend, which gets `saved`, from another caller's retry, which gets `duplicate`. The count is always right,
but `saved` is not exact enough to guard an action that must happen once.

A node that refuses a part of a batch changes the batch's bytes, so a hash of the whole batch, as below, missed its resend. Each update therefore has [a claim of its own](bugs/a-first-send-gets-duplicate.md).

A busy shard remembers its batches for only some seconds, and at first doubted every resent duplicate whose event was under a minute older than that. So a failover at 10,000 checks a second
made 5 callers' retries `unknown`. The reply now gives the position up to which the shard has forgotten, and the client keeps a position that it saw before its first try. A client that has not heard from the shard
lately [compares ages](bugs/a-plain-retry-gets-unknown.md), with a margin for the clocks of two primaries.

## The problem

Two rules meet after a lost reply. A retry of a saved event gets `duplicate`; and of an event's copies, one says `saved`.
The client retries by itself, and when the shard answers "duplicate", that is either its own first try or an earlier
caller's work. Both histories look the same from the client.

## Options

| option | verdict |
| --- | --- |
| Say `saved` after a lost try | Built first. A caller's retry of an acknowledged event got `saved` 165 times in 23 faults. |
| Say `duplicate` | Built second. A new event's only call said `duplicate`, so a caller that acts on `saved` alone never acted. |
| Say `unknown` | Reasoned about only. It is true, but fails a write that is known to be durable, at every failover; and the caller's next try gets `duplicate` anyway. |
| Compare the time of saving with the call's start | Reasoned about only. It needs a time for each ID, and the two moments are a millisecond apart on different clocks. |
| A session and sequence number for each client, in the replicated state | Reasoned about only. Exact, but 10 or more bytes a batch in the log, and a table to expire and checkpoint. A batch often holds one update. |
| **A 2-byte salt, and hashes of recent batches in memory** | Chosen. |

A retry is the same bytes, so a hash of the batch names it; the salt keeps a caller's retry, which may be the same bytes
otherwise, from matching. Every copy applies every batch, so the next primary has the hashes without being sent anything.
The common path costs one hash and an 8-byte append for each batch.

The first version searched the list for every batch that met a duplicate, which we took to be rare. With 1% of events resent
it is 10 to 20% of batches, and the search was 2% of a node's time. Now the client sets a bit in the salt when it has lost a
try, and only such a batch is looked up. Two salts that are equal by chance matter only then. With 15 bits [the simulator met that](bugs/two-clients-draw-one-salt.md), so they now have 47.
A client numbers its batches from a random start, so its own recent ones never share a salt.

No option makes "one copy is `saved`, or all are `unknown`" hold when a reply is lost on its last hop. A copy that comes
after a saved one must get `duplicate`, and nothing tells the cluster whether the first caller ever heard `saved`. So
`unknown` and `duplicate` can be all that racing callers see, and the promise is only that never do all get `duplicate`.

It is not exact: the hashes are sure to be kept for only 5 seconds or 4,096 batches, they aren't in checkpoints, and a batch that was rewritten between tries doesn't match. Each miss
gives `duplicate`, with the right count. `lately verify` makes no allowance for them.
