# Noticing a silent producer

**Decision.** Nodes export when each object last got a live event, and how far each stream has been read. The alerts compare each with its own last hour.

## The problem

One of several producers stopped for six minutes and no alert fired. The newest event was always fresh, thanks to the other producers, and a stream
with nothing to read has no lag. Meanwhile every count of that event type looked like a quiet card.

## Options

| Option | Verdict |
| --- | --- |
| Count events by their `type` field | Lately has no such field, and nodes see only updates. An object's `where` already names the events that a rule depends on. |
| A counter of updates for each object | Its sum over a node's copies falls when a copy moves, which Prometheus reads as a reset and so as a burst. An import would also pass for usual traffic. |
| The same, sampled | A rare event type would look silent. |
| The consumer's own counter of records | Consumers need not be scraped, and one without partitions reads nothing. The shards hold the offsets anyway. |
| **A timestamp for each object** | Its maximum over copies and nodes is right through moves and restarts. |

The timestamp sits beside the object's size, which every write already changes. That doubles the array, so the applier prefetches its middle lines too. In four
paired runs of `BenchmarkWorkload` on a busy machine, an update took 712 to 946 ns without it and 671 to 925 with it, so any cost is below the noise.

A threshold alone would page for chargebacks, which are always rare. So a rule applies only where events were frequent in the last hour. That condition
lapses during a long silence, which would resolve the alert while the producer is still down, so each rule also holds while it is already firing.

## Callers that never arrive

A caller that times out in its TLS handshake reaches no handler, so no request metric moved while all of its calls failed. Nodes now count handshakes that
began and didn't finish. Counting every connection without a request would have included load balancers' probes.
