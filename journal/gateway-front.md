# A front for the gateway's checks

**Decision.** A gateway reads requests itself, serves small checks without `net/http`'s server, and lends the connection to that server for
everything else. It asks the kernel how long each check has waited, and refuses old ones unparsed. It saves their events in batches. In a lasting overload, the kernel turns most new connections away.
While it is busy, its checks leave for the nodes in convoys.

## The problem

A check cost a gateway 130 to 180 µs, and the aim was 60. At three times its capacity, from callers that hang up at their timeout, it answered 0.6%
(measured with a throwaway load).

A profile at 3,500 named checks a second, with their other events, on one core of a busy Zen 5, in µs a check:

| | |
| --- | --- |
| writing to the nodes, 2.4 packets a check | 45 |
| reading their replies | 19 |
| the caller's socket | 30 |
| `net/http`: heads, deadlines, its reading goroutine | 35 |
| allocating, and faulting the heap in | 20 |
| scheduling | 10 |
| decoding, planning and encoding the check | 32 |
| the 5.7 other events | 12 |

So the work itself is a quarter, and the caller's socket can't be avoided. The floor is about 55.

## Serving

| option | verdict |
| --- | --- |
| `fasthttp` | It gained as much as a loop of our own [before](json-front.md). But streamed bodies, budgets and the end of a call whose caller leaves would all need a second form. Not built again. |
| Take connections over from `net/http`, and give them back | That is the loop which was deleted. A new connection still pays for both. |
| An event loop with callbacks | It would save two goroutine switches, about 5 µs, and needs a second handler that never blocks. Only weighed. |
| **Own each connection, and lend it to `net/http` for one request at a time** | Chosen. Heads are still parsed by `http.ReadRequest`, and not at all if they repeat the last one but for its length and ID. A fuzz test compares the two, and another test compares replies with a plain server's. |

The handler also stopped hashing and formatting the store's name for each call, and a check's timeout uses the client's timer and no context.

**Convoys.** With over 3,000 checks a second from at least four callers, a check waits up to 0.5 ms so that others share its packets. An idle Go process rounds
that up to a millisecond.

Checks alone, which save after, from an open loop in C. The gateway had one core of a busy machine. Each figure is a second of one run, and the three ran in turn:

| µs a check; p50 in ms | 5,000 a second | 10,000 |
| --- | --- | --- |
| `net/http` | 112; 0.3 | collapsed |
| the front | 81 to 90; 0.2 | 68 to 70; 0.2 |
| and convoys | 71 to 73; 0.8 | 60; 0.8 |

## Overload

The queue is in the sockets. A throwaway prototype timed a byte through a pipe, and refused a share of all checks. `SO_TIMESTAMPNS` gives each check's own
wait, so a check is refused by its own `timeout_ms`. A refusal costs 14 µs, of which the kernel takes 11.

Checks answered in time in each second after the first, of 30,000 sent with a timeout of 20 ms. The same core held about 10,000 within 8 ms:

| | callers state their timeout | they only hang up |
| --- | --- | --- |
| refuse by the wait, and close abandoned connections as they are accepted | 1 or 2 | 4, then 11,400 and 20,000 |
| let new connections in newest first, two each millisecond | 8,500 to 11,000 | under 600 |
| the same without convoys | 4,500 to 7,000 | not run |
| count an overload by the timeout that callers have shown, and no keep-alive options | 9,300 to 16,000 | 7,600 to 14,400 |

**Refusing was not enough.** When the rate triples, callers need more connections at once. Each costs 45 µs, those callers time out, and from then on every
connection that the gateway reaches is already abandoned. Taken newest first, a few hundred get a prompt reply and are kept, and those then carry all the load.

**Patient callers collapsed it too.** With a timeout of 2 s, a quarter allows ten thousand waiting connections. The nodes' replies then wait as long, everything is out of the cache,
and of 25,000 a second none was answered after five seconds. So a check is also late behind a thousand others, if that queue grows. Then 6,400 to 13,900 were answered, in about 80 ms.
The benchmark's own pool had a like fault: once behind, it sent only requests whose time was nearly up. It now sends the newest, and counts the expired ones as failed.

**A wrong turn.** The first version also refused callers that had hung up, which lost 91 of the 200 events in the test of that promise. Such a caller can't be told.
So it is served, unless the overload has lasted half a second.

## On a quiet machine

`lately bench --target named`, with the checks' other events, on a Zen 3. One run each. **Both aims were missed there.**

| the gateway's cores | checks a second | its µs a check | p99, ms |
| --- | --- | --- | --- |
| 4 | 18,000 | 145 | 3.3 |
| 1 | 5,000 | 158 | 4.0 |
| 1 | 7,000 | 125 | 34 |
| 1 | 10,000, of which 9,488 were answered | 105 | |

`gateway-overload` sent that one core 21,000 a second, and 12% of 7,000 were answered. The load itself was 9 ms late. Refusals are system calls too, so at such a rate they take about half of that core.
At three times 5,000, it answered 139% of 5,000 on average and 61% in the worst second, and was back to normal at once.

## The events of refused checks

At first a refused check's event was dropped. That broke no promise, since nothing was acknowledged and the manual said to send it again. But in an attack most attempts are refused, a service that is
under attack is least able to send them again, and later counts were short with no flag. The Go client keeps the events of the checks that it holds back.

| option | verdict |
| --- | --- |
| Have the Python and Java clients send them again. | It doubles the requests to a gateway that is overloaded, and does nothing for other callers. Not built. |
| Run each as a check whose caller has left. | It costs planning, four operations and 2 KB for each. It is used only for an event with too long a string, which a batch would reject. |
| Keep the bodies until the overload ends. | Counts would be short just while it matters. Not built. |
| **Copy the body, and record the events of 20 ms in one batch.** | Chosen. Copying, decoding and batching took 1.5% of a core at about 10,000 refusals a second, in one profile on a Zen 5. |

The reply still says to send the event again, because the gateway's try is bounded by 10 s and 48 MiB.

## The overload again

**The benchmark's load was collapsing by itself.** Once it was 20 ms late, each of its dials timed out before anything was sent. It dialed 18,000 times a second, and the gateway saw few requests.
Now a new connection takes whichever request is newest, at most 16 dials are under way, a caller's 20 ms run from its sending, and usual replies skip `net/http`. With six processes on a quiet machine it is 0.4 ms late, where it was 9.

Sending the newest first can't flatter a wait, which still counts from when the check was due. It could flatter the gateway, by dropping requests that separate callers would have sent. So those are now a failure of their own, `never sent`.
They were 4% of the peak's checks in the first two quiet runs.

**Then the gateway showed two faults.**

1. The lobby still accepted and closed every abandoned connection. That could take most of the core, so the few that it let in waited too long as well. Now the gateway calls `listen` again with a backlog of four for each core, and
   the kernel drops the other dials. That deleted the lobby. It begins only after half a second, since a patient caller whose dial is dropped waits a whole second.
2. When a delay cost all callers their connections, the lull ended the overload. The gateway then served abandoned checks for half a second again. Now it remembers having been swamped for a second,
   and refuses an abandoned check at once if it can keep the event.

Checks answered each second of the peak, with one core for the gateway and callers that hang up after 20 ms:

| | sent a second | answered, in each run |
| --- | --- | --- |
| busy Zen 5, whose one core for the load was often late: the lobby | 15,000; 15,000; 18,000 | 255; 9,900; 24 |
| the short backlog, in turn with those | the same | 11,600; 7,500; 11,800 |
| quiet Zen 3, where the core holds 6,000 within 8 ms: release `0da54a9e` | 18,000 | none, nor 2 s afterwards |
| the short backlog | 18,000 | 7,000; 2,700; with no `timeout_ms`, 2,100 |
| and the memory of being swamped | 18,000 | 5,500; 3,400; 5,900; with no `timeout_ms`, 3,300 |

**So the aim of 90% in each second is still missed:** the worst seconds of those last runs had 1,300 to 3,200. Many seconds lay near or under the 3,000 at which convoys stop, and we think that this held them there.
Convoys now go on while the gateway refuses checks, and wait 2 ms. Three runs on the busy machine could not tell whether that helps.
On the quiet machine, two runs then answered 5,100 to 12,300 in each of six whole seconds, and one with no `timeout_ms` 6,800 to 11,200. Each had under 700 in the second before those, and about 2,900 in the one after. A fourth run timed out.

## The cost again

On the quiet Zen 3, one core took 146 µs a check at 5,000 a second (p99 3.7 ms), 125 at 6,000 (3.9), 117 at 7,000 (16) and 102 at 9,000 (29). Release `0da54a9e` took 163 at 5,000, and failed over 1% of those checks. **The aim of 60 is still missed.**

A profile of 127 µs on a busy Zen 5 has 38 in system calls, of which 17 send the reply and wake its caller. The 5.7 other events take about 25, the client's part of the check about 25, and JSON 14, of which 8 are the 50 items.
No function of the program takes over 3. We changed nothing: removing all of HTTP's own work would still leave about 110.

## What it costs

- A check whose caller leaves runs on until its timeout.
- A refused check that saves first loses its event, and its caller is told so. In a lasting overload that also holds for callers that hang up.
- If a caller repeats a refused check after the gateway has saved its event, values with `exclude_event` come back flagged.
- While the gateway is swamped, a probe of its health may not get a connection either.
- Refusals in the queue are counted, and not logged.
- Only Linux tells a check's wait. A node's own HTTP port has none of this but the convoys.
