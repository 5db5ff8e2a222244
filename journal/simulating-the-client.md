# Simulating the client

**Decision.** The simulator runs the real Go client and a node's real serving, over simulated TCP connections, and judges every call. It keeps its probes,
which ask any node in any mode, but sends them through the real serving too. Its imitation of a client is gone.

## The problem

The imitation shared only the numbers of package `flow` with the real client. Routing, retries and failover ran under no seeded fault, and five of seven
deliberate breaks in that code passed every test. The request path was then rewritten as two state machines, `client` and `serve`, which had only the old tests.

## Choices

| Choice | Why |
| --- | --- |
| Keep the probes | A real client avoids a deposed primary, which is the node that most needs asking. All earlier scripts passed through the real serving with their limits unchanged. |
| Judge outcomes where the primary applies them, and calls at the caller | The oracle finds each event in the log by its key and ID, so one rule covers probes and clients. Decoding every client's query at the node was only reasoned about: it needs the client's plans, and wouldn't see what the client makes of a reply. |
| Connections keep order, and a cut backs off as TCP does | The nodes' own network is worse than TCP on purpose. The client relies on order, and its bugs lay in what TCP does slowly. |
| A second entity, in another shard | An event that is saved for one entity and not the other is the client's hard case. |
| Check that all is normal after the faults | This found more than the five promises did. A client that avoids a healthy node gives no wrong answer. |

## What it found

The first 1,000 seeds had 13 failures. No seed lost or doubled an acknowledged write. Each fault below has a test that fails without its cure, except where noted.

| What happened | Cure |
| --- | --- |
| **A short answer without a flag.** A question that excludes its event counts the pending updates before that event. A node listed refused updates before admitted ones. So when such a question was asked again, it missed every earlier attempt that wasn't committed yet. | Pending updates are numbered as they arrive. |
| The same question also missed what a successor had been handed, if the successor had admitted the question's event first. That came of my numbering, and took 20,000 seeds to show. | Handed updates are numbered before all others. |
| **A crash.** A shard's first entry is empty, and comes before its schema. The applier took another shard's batch to be still open, and read the missing schema. The change that did this was minutes old. | An empty entry looks at no batch. |
| **A healthy node was avoided for minutes.** The dial of one of its two connections had failed, and the other was open and idle. The client dials only a node without connections, so it never heard from this one again. | It pings the open connection. |
| An idle client took a node for gone long after it had returned, and had a secondary answer for it. | It forgets a failure that it has stopped watching. |
| A dial that had lost two SYNs waited for the kernel's third, so a node that had been back for 2 s was still avoided. | The TCP handshake gets 1.25 s. Only seeds cover this. |
| Each time checks went from one stand-in to the other, the client handed over all its pending events again: 11,225 requests for 1,409 operations. | Each stand-in gets them once in an outage. |
| A node that held a read through an election was pinged every few milliseconds: 1,800 pings a second from one quiet client. | Each answered ping doubles the gap, until the next read. |
| A check that saves first and asks for the primary alone was answered as `quorum`, by a primary in a handover. | The client drops that answer, and asks again. |
| An event that was sent once was told `duplicate`: its reply was lost, and the schema changed before the retry, which was encoded anew. | It is told `unknown`. |
| Two racing calls were both told `saved`. The first try of one had reached a shard without a schema, which remembered it as having saved the event. | A batch that saved nothing claims nothing. |
| Checks stopped counting events that a shard had logged and not applied, because it had no schema or an older one. | The node treats that entry as failed, and keeps the encoding that the shard can read. |

One of my cures made things worse. To spare operations the wait for the retry budget, I released a shard's whole queue when its primary spoke again.
A node that has restarted speaks and doesn't lead, so every queued operation went round all three copies, and the bound on requests caught that within 3,000
seeds. The queue now gets one free probe.

## Where the tests were wrong

- Of 38 new guards, 10 survived their first scripts. Most of those scripts never reached their case. One had its client learn of a new primary from a write
  that was never answered, and news travels only with a reply.
- The test of a flood charged a node by the byte. Real batches share their headers, so the same test showed 139% of capacity saved. It now charges by the update.
- The simulated shell let a routine request for the map delay one that calls waited for, which the real shell doesn't.
- The first bound on a normal call's wait forgot that a client with a long `Gather` lets nodes hold its acknowledgements for longer.

## Overload

These are simulated nodes that answer 5,000 queries a second each, and refuse twenty times as fast. So they test the rules of shedding and retrying, and not speed.

| Script | Result |
| --- | --- |
| Twice the checks that three nodes can answer, with a timeout of 100 ms | 95% of capacity is answered. The rest are refused after a mean of 10 ms, and none times out. |
| A bot takes half a node with checks on one card, and all nodes pause for 300 ms | Every check is answered and counted, at 1.3 requests each. All are within 8 ms again 2 s later. |
| 2,000 checks a second have their events refused for want of memory | 2,800 requests a second. |

The simulator charges nothing for the client's own work, so it missed a loop: whenever a node fell silent or spoke again, the client sorted all waiting
operations under its lock, read no replies meanwhile, and so found the next node silent. Reads and checks' events now have lists of their own, searches of a
backlog are paced, and a long step is no node's silence. With floods of 40,000 calls a second and four faults, on 8 shared cores, the latest call of three runs ended
1,423, 1,998 and 1,467 ms past its deadline before, and 67, 75 and 481 ms after; retries fell from 0.6 to 1.8 million a run to about 50,000. A fourth run, while other
work starved those cores, still reached 1,166 ms, and its largest failover cost (4% of the CPU) was handing a shard's unsaved events to a stand-in anew in each outage.

## Left as it is

A client hands a shard's unsaved events to a stand-in anew in each outage. [Fewer false outages](a-failover-under-load.md) should make that rarer; we didn't count.
