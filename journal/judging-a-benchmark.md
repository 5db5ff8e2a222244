# Judging answers at full load, from many machines

**Decision.** One load process sends every event that touches a followed key, and judges as it runs. Every figure names
the shape of its callers.

## The problem

A benchmark of a counter store that doesn't check answers rewards dropping events. So each answer has to lie between
what was acknowledged before the question left and what had been sent when the answer came. In one process that is
bookkeeping. But the fleet needs two dozen load machines, whose clocks differ by tens of milliseconds, while the
hottest account gets an event every half millisecond. The load machines have 8 GB, the population is 60 million
accounts, and a cluster that took minutes to load must be good for many runs.

## Who judges

These were reasoned about; only the last was built.

| option | why not |
| --- | --- |
| Every process logs what it sent and saw; judge afterwards | Bounds must widen by the clocks' difference, which hides about a hundred events of a hot entity. Gigabytes of logs. |
| Each process owns some followed keys | An event has up to four entities. When two belong to different processes, one must be drawn again, and the hottest merchant loses traffic. |
| Each process has a population of its own | No key is as hot as it should be: the skew is the point. |
| **One process sends every event that touches a followed key** | Chosen. |

Each process draws from the whole workload and discards what isn't its own. A thinned Poisson process is a Poisson
process, so the sum is exactly the workload; a test counts that for 1, 2 and 24 processes. Worker 0 has to draw at the
full rate. That costs 65 ns an event (`BenchmarkDraw`), or 3% of a core at 400,000 events a second, and it gets less of
the other traffic in return. Its order of sends and replies is all the clock that the judge needs.

The price: the benchmark can't see a fault that needs two clients to show, such as one reading past the other's
write. `lately verify` looks for those. Worker 0 also regenerates all the history to learn the followed part of it.

## Bounds without snapshots

The lower bound needs the model as it was when the question left, but the window's start comes only with the answer.
Copying the state for each question would cost more than the check. Instead there are two summaries of each object.
The "sent" one is always current, and gives the upper bound as the answer arrives. The "acknowledged" one lags:
acknowledgements queue behind the questions asked before them, and a question leaves the queue once it is answered.
Both run on a goroutine of their own, so judging delays no request.

Bounds have a blind spot that showed while designing the test for a dropped event: on the hottest entity some other
event is nearly always in flight, and can stand in for the lost one. That is why the sample has 2,000 ordinary devices
beside the hottest. On those, the two bounds are nearly always equal.

## Later runs

A second run on a loaded cluster must know the first one's events. Reading them back from the cluster would trust the
system under test. So worker 0 keeps its model in a file, and writes each run's plan beside it before starting. If it
is killed, the next run regenerates that plan's events from the seed and takes them as sent but not acknowledged.

## Keeping the generator out of the tail

- An idle Go process rounds short sleeps up to a millisecond, which is more than a whole check takes. The generator
  sleeps on a `timerfd` in the runtime's poller.
- The first version woke for every event, up to 10,000 times a second. Events only wait for the next hand-over to the
  client, so it now wakes for checks and hand-overs alone.
- Events are fixed-size structs without pointers, and become strings only at the client's door, one allocation a call.
  Calls share a context for 100 ms. An untouched 256 MiB slice spaces collections apart.
- At 10,000 checks a second the load processes use about 200 µs a check, far more than expected. A profile put 40% in
  system calls, for socket writes and wake-ups, and under 15% in the generator's own code.

`send_lag_p99_ms` reports what is left, and it is counted in every wait.

## The shape of the callers

Every early figure came from two to five busy clients, and none said so. That hid the largest cost that users meet.
With `--callers`, each weakness of the first release showed at the first try (3 nodes, on a machine that other work shared):

| | the first release's flow |
| --- | --- |
| `peak`, 200 clients, nodes on one core | 85% of the events of the 10 s *after* the peak failed |
| `overload`, 2 clients, nodes on one core | 2,600 events a second were saved of 600,000; neighbours' p99 went from 7 to 287 ms |
| `blocking` | 763 events a second by `Record`, and 6,637 by checks that save |
| `idle` | 1.5 cores and 2,675 fsyncs a second for 200 checks |

A pod's call gets a new goroutine and a deadline of its own, as a request's handler does. We expected that to swamp the
load's CPUs. Of 395 µs for a check and its events, growing stacks took 5% and the pacing loop under 5%; most was the client and its
system calls. So there is no pool of goroutines.

A flood's senders can be slower than their schedule. Sending the backlog late would stretch the flood into the time
that is meant to show recovery, so it is skipped and counted. What is saved is counted by when it was acknowledged, since by
when it was due the seconds of a timeout would be credited to the flood.

## What the scenarios found

They first ran at `bb4e8e8`, just after [the baseline](baseline.md), with 20 events of history an account.
Every answer was right, and nearly every target was missed. The baseline itself was measured only for capacity.

| scenario | then |
| --- | --- |
| `failover` | The outage was fine (8 ms, writes back in 0.6 s). The node's return took the cluster down: 105,000 checks failed, and it needed 66 s to catch up. |
| `failover-freeze` | 39 ms during the outage; the same collapse on return, for 37 s |
| `hot-card` | neighbours from 5.2 to 7.8 ms; at 400,000 events a second, to 49 ms |
| `card-flood` | neighbours from 4.4 to 8.2 ms |
| `long-tail-lagging` | no write for the remaining 20 s |
| `long-tail-restart` | ready after 22 s, with writes refused for over 15 s |

The same scenarios had passed a trial on 5,000 accounts at 500 checks a second. The collapse needed a real backlog, and
a scenario that goes on after the failover itself. [Scenarios](earlier-figures.md#scenarios) has later figures.

One test of the judge was itself wrong. It doubled the first followed payment, and now and then that payment reached
only a distinct set, where doubling changes nothing. It now doubles one that a counter sees.

## A bot in every process

The bot of `hot-checks` must share everybody's clients, since its harm was done inside them. So no process knows all of its events.

| option | verdict |
| --- | --- |
| Send it from one process | 20,000 blocking checks a second need about three cores, and reach an eighth of the clients. |
| Each process regenerates the others' events from the seed | That gives the upper bound. The lower one would hold only its own acknowledgements, so an answer with an eighth of the count would pass. |
| **Record three times and two counts for each check, and judge after the merge** | Chosen. All of the bot's events are alike, so an answer is one number. On one machine the clocks agree; between machines the bounds widen by `--clock-slack`. |

## Counting system calls

The counts must be read from outside, or an earlier release can't be measured with the same tool. `/proc/PID/io` needs no rights, and we tried it first.
It counts only `read` and `write` and their kin, and the sockets use other calls: it showed 0.27 calls for a check where there were 16.5. The tracepoint
counts them all, and needs root. Packets are read from each socket, since the machine's own totals mix nodes with clients.
