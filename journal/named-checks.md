# Named checks

**Decision.** The client encodes a check's questions once for each version of the schema, and a call adds only keys and
members. Its queries are pinned to that version. They make a check no cheaper to serve: the aim of twice 3,862 checks a
second a core through a gateway was missed.

## When a change takes effect

A shard answers a query of any version whose objects it still has, and a client that sees no refusal fetches the map only
every 30 seconds. So a caller that saves nothing would have kept an old rule for that long, and two gateways would have
disagreed meanwhile.

| option | verdict |
| --- | --- |
| Accept the delay, and give the version in the reply | Reasoned about only. Someone who tightens a rule during an attack can't tell when it holds. |
| Have the nodes plan the check | Reasoned about only. Its keys are on several shards, so some node would forward, which adds a hop. |
| **One byte in the query: refuse this if your schema is later** | Chosen. `schema apply` already waits for every shard, so the rule is in force when it returns. |

After a refusal the client drops the answers that it has, so that one reply never mixes two definitions.

## Which moment

The client could pick a moment and ask with `since`, so that all shards use the same. But a caller whose clock ran ahead
would then get short answers. So each shard uses its own clock, as for any question, and the pinned answer carries it.
The reply gives the latest, from which every window reaches back at least its length. The benchmark judges by that.

## Speed

`lately bench --target http` and `--target named`, with `--accounts 20000 --checks-per-s 18000 --duration 5s`, three nodes
and the gateway on 6 cores, at commit 6d39b42. CPU for a check and its 6.7 events, in µs, in three alternating rounds:

| | in all | in the gateway |
| --- | --- | --- |
| the first release, twelve questions | 179, 192, 243 | 97, 104, 126 |
| twelve questions | 198, 248, 251 | 106, 130, 128 |
| the named check | 201, 249, 246 | 104, 125, 125 |

The rest of the machine was full, and even the first release did not hold 8 ms at this rate. Figures fall when a run is
behind, since its batches grow. A later search for the capacity agreed: at 21,000 to
30,000 checks a second the two kept the same cores busy, to within 8%, and which step each held was a matter of noise.

I expected more, from the bytes. The request does shrink from 802 bytes to 92. But the reply only shrinks from 6,880 to
5,345, because 5,051 of them are the sequence's 50 items. And [decoding the questions](json-front.md) was about 5 µs of the
whole. Half of the cost is in the nodes, and twice the capacity would need the gateway to cost nothing.

In a profile of the gateway, system calls took 36%, the scheduler 9%, writing the values 8%, and the batches of events 6%. Each reply
took two writes, because `net/http` has a buffer of 4 KiB. The gateway now joins them, so a lone check takes 3.3 writes where it took 4.3.
Its CPU changed by less than the noise. What is left to try is fewer items, and taking the 6.7 events a check from a stream and not over HTTP.
A later figure is in [a page of figures](earlier-figures.md#named-checks-through-a-gateway).
