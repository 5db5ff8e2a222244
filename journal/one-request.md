# One kind of request, and a client without sockets

A client sends one kind of operation: a query, a command or both, for one shard, with the time that its caller has left. Package `client` is a state machine with no
sockets, goroutines or clocks, which `transport` runs under one lock, and which [the simulator runs too](simulating-the-client.md). [The protocol](../docs/internals/protocol.md) has the format.

## The problem

Release `063c2de` had separate paths for reads, writes, checks that save and hedges, each with its own dispatcher and retries. The simulator ran an imitation of them.
A node didn't know when a caller would give up, so beyond capacity it answered every check, and all of them late. A check with a timeout of 10 ms also waited 10 ms before it left a silent primary.

## Choices

- **Time left, not a deadline.** Clients' clocks can't be trusted. A node refuses a read whose time has passed, and holds one for only a share of its time, so the client can still ask another copy.
- **Replies kept their format.** Only requests changed. So the old wire is one file on each side, which rewrites requests, and old clients can be timed against new nodes.
- **A client finds a silent node by itself,** within half of the check's timeout. Nodes could tell clients of a silent peer, but they learn of it only after a heartbeat is missed, which is later. That was not built.

## What failed

The figures are from single runs on three nodes with two cores each.

- **One lock for the client made a convoy.** A caller that started thousands of checks without waiting ran 2 to 5 s late, because it queued behind every connection's reader.
  Next, whoever held the lock also started the others' calls. A reader then starved its own connection. Now a caller that finds the lock taken leaves its call to the flusher, and returns.
- **Hedging by a timer, for up to 3% of reads.** Near capacity every node is sometimes slow, so the whole budget was spent: 130,000 hedges in 8 s. Each is a tail exchange, and the nodes' fsyncs doubled.
  A read is now hedged at once, and only if its primary's round trips stand out among the client's others.
- **That rule missed a node that is alive and holds a read.** New nodes soon refuse such a read, but those of `063c2de` hold it for 250 ms. An old test caught it. Replies on a connection come in order,
  so a ping that overtakes a read proves that the read is held, and the client hedges it then.
- **A node that guessed whether a writer was alone.** Starting a round at once for a lone writer cut its 75th percentile from 12 ms to 2. But a gathered batch looks like one writer, so `bulk` made 2.8 fsyncs
  a round. The client now says when a write is alone.
- **Acknowledgements of checks' events in packets of their own** took 7% of the nodes' CPU. They now wait up to 40 ms, in place of 30, for an answer to the same client.

## What it gained

With the load's generator, the client's CPU for a check fell from 302 to 285 µs in `service`, and its system calls from 16.6 to 12.6. In `pods` it fell from 587 to 544 µs, and its allocations from 132 to 107.
The aim was to halve the client's own part. It still sends 2.7 packets for each check in `service`, where it sent 3.0.

## Refusing whole checks

Under overload each node refused a share of its reads by itself. A check needs up to four nodes, so few checks got all their answers, and the work on the rest was wasted: 59% of the capacity was answered at twice the load.
The client now refuses whole checks while a node is refusing reads (`flow.CheckLimit`). On another machine that answered 88%, and was normal 3 s after the peak.

A loop that answers for a quarter of a read's patience before it sheds, in place of a sixteenth, answered 143% there. But in the simulator 287 checks then timed out, and 28 with an eighth, where none may. We kept the sixteenth.

One collapse remains. When the *events* exceed what the nodes can save, quorum reads and retries add to the load, and a run had not recovered 11 s after its peak.
