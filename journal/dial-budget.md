# One budget for a client's handshakes

**Decision.** One token bucket pays for the Go client's dials, its tests and replacements of silent connections, and the fetches of the map that failures suggest. It holds 16 tokens and gains 4 a second.
Routing around a silent node never waits for it. A client's own pause is no node's silence, and a dead node is no reason to fetch the map.
The map's changes now [come in a ping on an open connection](bulk-work.md#what-late-checks-waited-behind), so a fetch is the exception.

## The problem

On one machine, 96 nodes and 960 clients collapsed after any stall, and then made 24,000 to 35,000 dials a second. A stall made all 92,160 connections look silent. Each was tested and replaced, and the handshakes kept the new ones silent too.
And when a node was killed, every client fetched the map, which took 20% of each survivor's core for 100 ms. Both were measured with throwaway prototypes.

## What each change gains

These are one client's handshakes with 96 scripted nodes, in `internal/client/overload_test.go`. **No real fleet has run with this yet,** so the size and the rate of the bucket are reasoned, and not tuned.

| | before | its own pause discounted | and the budget |
| --- | --- | --- | --- |
| the client and all nodes stall for 2 s | 192 | 0 | 0 |
| the nodes' loops are stuck for 2 s, but handshakes complete | 298 | not run | 21 |
| the same for 20 s | 1,678 | not run | 93 |
| a new client's first second, if no dial ends | 96 | 96 | at most 20 |
| fetches of the map in the 0.9 s after a primary is killed | 2 | 2 | 0, by the rule about dead nodes |

## The rules

| use | tokens | must leave | gets back |
| --- | --- | --- | --- |
| a dial | 1 | 0 | 2 if it succeeds, and 1 if it fails |
| a test, with the dial that may follow | 2 | 4 | 8 if the new connection brings a prompt reply |
| a replacement | 1 | 8 | the same |
| a suggested fetch | 1 | 12, or 4 if no node is heard | nothing |

A silent connection that can't be paid for stays open. So the moment that its node recovers, it works without any handshake.

## Options

| option | verdict |
| --- | --- |
| Refill the bucket when a test finds a dead connection | Built first. A node whose loops are stuck still completes handshakes, so every test "found" one: 2,440 handshakes in 20 s, more than with no budget. Only a reply is evidence. |
| Let a test's one token pay for its dial too | Built. 185 handshakes in 20 s. |
| Pay for dials from the budget of resends | Only weighed. A full shard keeps that budget empty, so no dead connection would be replaced. And dials would empty it just when reads need it to leave a silent node. So resends keep their own. |
| A plain rate for all dials | Only weighed. A lone new client would take 20 s to reach 96 nodes. |
| A limit on dials in flight | Only weighed. Dials to a lost zone hang for 10 s, and would fill it. |

## What it costs

- A new client reaches 96 nodes in three handshakes' time, and not one. It takes as many rounds to replace 96 connections that a firewall forgot.
- A cut of up to six connections is still found after 1.28 s. **With 32, the last is replaced after 7.28 s,** and later still if tests use the tokens first. That delays the relay for a client which alone is cut off from a zone.

## What is left

- Run the fleet with a stall and with a common start. 960 clients may still make 15,000 handshakes at once and 3,840 a second.
- A dial that fails fast gets its token back, so only each node's backoff bounds those, at 4 a second. If overloaded nodes turn out to reset dials, keep the token unless the dial was refused.
- Outside the budget are fetches that calls await or that a node announces, a relayed connection's tries of the direct path, and the opening of a datagram channel. One fetch may ask several nodes.
- A starved client still does work for each shard's outage and each mark of a missing event. Keep both for each node.

## A client that is starved, and then paused

A throwaway load had shown 0da54a9e's clients giving up 9,749 to 18,769 events in the 45 s after a pause of 5 s, when 200 of them shared one thread, and one core with the nodes. Their time went to retries, timers and marks for each shard.
We expected to need outages and marks for each node in their place. We didn't, probably because a client that discounts its own pauses declares no outage. The rules were not tried one by one.

| one run each, of 1,200 checks a second for 55 s, on one busy core | checks answered a second | events that failed |
| --- | --- | --- |
| 0da54a9e | 102 | 245,914 |
| with these rules | 1,058 | none |

At 2,500 a second, which that core can't carry, nearly all checks came too late, and the only events that failed were those that had become too late.
The load was frozen from outside. `taskset -c 0 lately bench --scenario client-stall --pause 5s --processes 1 --checks-per-s 1200 --history 0.1 --duration 55s` now does the same.
