# Explaining an answer

A named check's reply had values and nothing else. When one was surprising, nobody could see its window or which copy gave it, and when a
call was slow or failed, the node kept no trace of it. The condition for any cure was that other checks pay nothing for it.

None of the options below was benchmarked. They were decided by counting work, and a test holds the metrics and the log to no allocation.

## Whose clock times an answer

| Option | For | Against |
| --- | --- | --- |
| The node reports its own time in the reply | It separates the node from the network. | It needs a flag in the request and a field in the reply. A node reads its clock once for a group of reads, so it would need another reading. It also misses the usual causes: the wait in a socket, a retry, and half a timeout spent on a silent primary. |
| The client notes the time of each attempt | It is the round trip. | The attempt that answers is quick even when the check was slow. |
| **The client notes the time since the check began** | It has both numbers already, and old nodes need no change. The slowest answer is the check's own time. | With an event that is saved first, it includes the disk. |

The third costs a subtraction and a store for each answer, so it is always on. That was not the first plan, which was a flag in `Check` and a
slice in the result. But the log can then name the slowest node of a call that never asked for an explanation, and a slow call seldom repeats on demand.
`Answer` had exactly 256 bytes, and a new field would have moved the answers of a check to a larger size class. Moving `Complete` into the padding beside
`Kind` made the room.

## The log

One limit for all lines would let a caller with a wrong token hide an outage. So slow calls, retryable failures and callers' mistakes each have their
own. A node that just meets 8 ms at the 99th percentile has a slow call in every hundred, so that kind has the lowest rate.

The message of an `invalid` error quotes the value at fault, and logs are promised to hold no keys or values, since erasure doesn't reach them. So only
retryable errors, whose messages name shards and nodes, are logged in full.

The Python and Java clients replace what a header can't hold, and don't refuse the ID. It often comes from the shopper's own request, and a service that
fails open would then skip the check for anyone who sends a line break.

## Metrics

A check's name comes from the URL, so a label for every name would let any caller fill the node's memory. Only names in the schema get series, and those of
removed checks are deleted when the next new name appears. The binary protocol carries queries and no names, so nodes can't count a Go caller's checks.
