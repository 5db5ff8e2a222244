# Floods, bots and firewalls over channels

**Decision.** The tests of bots and floods use channels, as the product does. The updates of a check with one hot key yield only to a cut that is deep and lasts.
A moment's refusals flag their keys and not their shard. A flood of ordinary checks still flags nearly every answer.
A [second look](#four-times-the-capacity-measured-again) tried three designs against that and against a flooded gateway, and kept none.

Simulated figures are of three nodes of one core and 50 clients, with one seed. Real ones are single runs on a shared Intel Xeon (family 6, model 207), with three nodes of one core, 200 clients and a timeout of 10 ms.

## What channels broke

Six simulated tests failed once their clients had channels. No bound was changed.

| symptom | cause | change | afterwards |
| --- | --- | --- | --- |
| Three tests: up to 4.5 datagrams for each flush | An outbox's flights, and a bot's thousands of names, went through the channel in pieces of 1,200 bytes, ahead of reads. | They take the connection for writes, as large batches do. A fleet's client doesn't dial for that. | under the bound of 2 |
| 96 of 4,248 ordinary checks failed later than 250 ms after one client began to flood | The node cut ordinary checks deeply for 45 ms, until it found the hot client. But a client that holds back nine checks of ten gets few answers, and kept its cut for up to half a second. | The acknowledgement of a held-back event ends the cut. | 8 |
| | That acknowledgement also said "behind" whenever the node was merely full. | It says so to a present client only while ordinary checks are cut. | at most 4, the bound |
| 55 of 5,226 failed when a slow bot grew, against 21 over TCP | Hot checks were cut only after 50 ms at nine tenths of the node's time. | Hot checks that prevail are also cut once reads wait for a quarter of their timeout on a node that is three quarters busy. | 6 |
| 165 of a merchant's 1,006 checks failed after a surge | Not traced by itself. | It ended with the first change and the next section's. | at most 10, the bound |

**Wrong guess: passed answers were the cause.** With none passed, the slow bot still failed 33 to 40 checks in three seeds, against 44 to 57. Passing no answer whose read had waited changed nothing.

## What the move to channels hid

Two of the simulator's tests were failing over TCP when their shape moved to channels, where both pass. The stories of overload now run over both.

- **A refused key's flag lapsed.** `refusing_writes` lasted 2 s from the last refusal, and the key's only sender had sent nothing for longer. A primary now sets it for as long as it refuses a key whose IDs would fill it.
- **A bot's first half second over TCP.** At 20,000 checks a second that save after, and a timeout of 100 ms, 13 of the neighbours' 1,001 checks timed out, where the test allows 10. They all did so 400 to 550 ms after the bot began.
  A trace of each interval showed that the node had found the bot, and then lifted the cut. It refuses a bot's queued reads early, and had counted those as answered, so it took its speed of 5,000 reads a second for 14,000.
  Beside that figure, the neighbours' 170 a second were *stray reads*, which made the bot's checks the ordinary ones. Late reads had always been left out of the speed, and now all refused ones are.
  Twelve seeds had 13, 9, 4 and nine times no failed check before, and none afterwards.

## Flags

**A sale.** One withheld attempt at a merchant rightly flags all of its payments. So the fault was in withholding: every update of a cut hot check yielded, however short the cut.
They now follow the rule of ordinary checks, and yield once two thirds have been cut for 250 ms. A bot with several hot keys yields at once, as before.

| the merchant's answers that were flagged | before | after |
| --- | --- | --- |
| simulated, in and after a surge of 200 ms | 396 of 927 | 0 of 1,185 |
| real, a sale of 18,000 checks a second beside 6,000 others, after its first second | all | none |

We also weighed never letting the merchant's own update yield. That is half of the updates of a bot with two entities, which could then fill a node.
That real sale had only 6% of its checks answered before, and 8% after. It is three quarters of all checks and declares no rate, so it gets [a bot's share](one-outbox.md#who-is-hot).

**`write_backlog`.** On 96 machines, one stall of 0.4 s flagged about 4,500 checks, though every refused event was saved by its retry. The flag is for senders that give up, and a refused sender also holds back calls whose keys the node never sees.
So flagging only the refused keys would be too narrow for a lasting overload. The node does that for 250 ms, and then flags the shard. Its table of such keys grew from 1,024 slots to 32,768.

**`hot_key`.** A late check with a hot key got that code if any node had cut anything in the last second. In a fleet that is nearly always so, and the largest merchants are always hot. Now one of the check's own nodes must have. No fleet was run again.

**Names without room.** Beyond 300,000 names, a node flagged the whole shard for 41 s, and no withdrawal could end that. It now sums the hashes of those names, subtracts those of unknown names that are withdrawn, and ends the flag at zero.
A repeated or stray name leaves a rest, and so the old wait. We found this by reading, and don't know whether it caused the flags that outlasted [a fleet's overload](where-the-time-goes.md).

**Tardy answers.** They slow the writes that yield, to spare ordinary checks. By reasoning, after a flood that keeps every answer flagged for longer in order to make it quicker. A flagged answer no longer counts. We did not measure this alone.

## A flood of ordinary checks

The aim was 90% of the capacity in each second after the first, at four times the capacity for 10 s, and all normal 2 s later. **It is missed.** We took each capacity from a few short runs or an earlier estimate, and made no search.

| `lately bench` | answered in the flood | afterwards |
| --- | --- | --- |
| Go clients, 36,000 checks a second, where we took 9,000 for the capacity | about 10,000 a second, nearly all flagged; 6,000 more were sent and timed out | 90% failed or flagged in the first second, 2 to 3% in the next two, then none |
| a gateway of one core, whose nodes shared another; 20,000 a second for 5 s, where about 5,000 can be answered | 980 a second; 790 at 0f202fb8 | 2 to 5% failed in the first two seconds |

No judged answer was wrong. An earlier run of the first row, before this page's changes, had its answers flagged until it ended 6 s after the flood. Its host stole 1.5 cores and its load was late, so it shows little.
The gateway was full, and the handler of checks took about a tenth of its profile. The rest went mostly to sockets, refusals and events. We changed nothing there.

**Many checks that are sent time out.** The limit follows the wait in a node's sockets, but an answer also waits for turns at a full secondary. [A patch](../experiments/cutting-by-narrow-answers.patch) takes the node for queued as well while many answers need half of their timeout.
Its variants took turns every 2 s in one flood of 36,000 checks a second, with 192 shards. Each cell is the mean of six seconds, scaled up from one of four load processes.

| the node counts as queued if these answers need half of their timeout | answered a second | timed out | p99 of the answered, ms |
| --- | --- | --- | --- |
| never, as today | 13,800 | 3,700 | 10 to 17 |
| over a quarter | 14,900 | 550 | 9 to 10 |
| over a twentieth | 15,300 | 140 | 8 to 10 |

It looked like a clear gain, but [lost when it was tried further](#cutting-by-narrow-answers). That flood also had 108 handovers, some of them the cluster's first placement. We did not trace them.

**Its flags are true, and narrower names would hardly help.** The nodes can't both answer their capacity and save four times as many events, so attempts wait in the clients.
Merchants are drawn by Zipf's law. By calculation, once 100,000 attempts wait, about three quarters of all checks have a merchant with one of them, among 2 million. Names for single keys would spare the answers about cards, and few whole checks, for six messages an update.
The backlog also bounds the recovery: 64,000 checks a second for 10 s left flags for 3.8 s, in which the nodes used 2.6 of their 3 cores.

## Four times the capacity, measured again

These runs were made at 4306ca0f and ae1ffa23, on 15 cores of that Xeon which ran nothing else. Its speed still drifted: the nodes took 2.1 to 2.3 cores for 9,000 checks a second in some minutes, and for 14,000 in others.
So compare only variants that took turns in one run, or large differences. Steps of 2 s gave the capacities, and no judged answer was wrong. The load sent at most 0.3 ms late at p99.

**The earlier capacities were too low,** so those floods were smaller than we thought. Three nodes of one core hold 18,000 checks a second within 8 ms, and a gateway of one core holds 9,000.

    lately bench --scenario check-overload --check-capacity 18000 --overload-factor 4 --check-timeout 10ms --history 2
    lately bench --scenario gateway-overload --check-capacity 9000 --overload-factor 4 --history 2 --gateway-cpus ...

| for 10 s | offered a second | answered | sent, and no reply in time | afterwards |
| --- | --- | --- | --- | --- |
| Go clients, two runs | 72,000 | 17,400 and 14,300, all flagged after the first second | 4,300 and 5,400 | flagged for 15 s; the other run ended after 10 s, still flagged |
| | 56,000 | 17,500, flagged | 3,300 | flagged for 4 s |
| | 36,000 | 11,300, flagged | 3,900 | flagged for 3 s |
| a gateway, two runs | 36,000 | 3,900 and 3,100, unflagged; 3,000 and 2,600 in the worst second after the first | 13,900 and 17,300, with those that got no connection | up to 4% failed in each of two seconds, then none |

**The aim is missed both ways.** Go clients got 97% and 79% of the capacity on average, and the gateway 35 to 43%. The benchmark counts a flagged answer as failed, so we took the Go clients' means from its totals, and have no figure for each second.
The runs with 14,300 and 11,300 fell in a slow stretch of the machine. One run had two more bad seconds, with 10% and 3% failed, 18 s after its flood. We did not trace them.

**No order of work makes all normal after 2 s.** The flood of 72,000 left up to 550,000 events in the clients. Saving them took the nodes about 10 s of one core, and they had 0.95 cores to spare.
Saving them during the flood would take a third of the nodes' time from the answers. Only giving events up would meet both halves of the aim, and that flags whole windows.

`gateway-overload` had a fault too: without `--target` it ran the Go client, since the targets were read before the scenario's defaults. Our first run "held" 32,000 checks a second that way.

### Cutting by narrow answers

We gave the patch's two numbers a switch. The simulated flood has four times the capacity of 7,000, and 85% of it follows. Each cell is one seed.

| the node counts as queued if | simulated, answered a second | the same, with 5 ms between zones | refused there 1 to 2 s afterwards | real, of 56,000: answered; timed out |
| --- | --- | --- | --- | --- |
| **reads wait in its sockets, as today** | 8,200 to 8,300 | 6,800 to 7,300 | none | 17,500; 3,300 |
| or a twentieth of answers need half of their timeout | 5,500 to 6,800 | 3,100 to 4,900 | 41%, and still 37% after 4 s | 16,800; 1,400 |
| or a quarter do | 5,200 to 6,200 | 3,300 to 4,700 | 19% | not run |
| or a tenth need seven tenths of it | 5,600 to 6,800 | 5,400 | none | 17,800; 2,400 |
| or a quarter do | 5,700 to 7,200 | 5,000 | none | not run |

Between far zones every answer is narrow, so a cut never ends on a node that is over three quarters busy. That refuses healthy use, and `TestACutEndsWithItsFloodBetweenFarZones` now guards against it.
The later threshold avoids that, but every variant answers fewer simulated checks, and the patch as it stands fails `TestASurgeCostsOnlyItsExcessInEachSecond`.
On real nodes it now only turns timeouts into refusals, and answers no more. So we did not try it on the bad day.

### Saving a flood's events at once

[This patch](../experiments/saving-a-floods-events.patch) lets no update of an ordinary check yield. It had [lost in the simulator](one-outbox.md#what-we-tried), and does again: 2,100 answers a second, flagged all the same. But real events cost less beside a check than simulated ones.

| one real run each, at 56,000 a second | unflagged answers a second | flagged or failed afterwards |
| --- | --- | --- |
| as today | 2,800 in the first second, then none | for 4 s |
| nothing yields | 10,900 to 14,600 for six seconds, then 700 to 4,200 | for 2 s |

In the seventh second the nodes' use fell from three cores to two, and that run had 256 handovers where the others had none. We did not trace why.
It is the most promising lead, since a flagged answer is of little use to a checkout. A client could yield only once its updates are in fact late, and not as soon as two thirds of its checks are cut.
That would keep answers trusted in floods of up to about three times the capacity, at 60 to 80% of it. It needs those handovers explained first.

### The gateway's floor

A profile of five seconds at 32,000 checks a second, in which few callers hung up, gives these rough costs:

| work | µs |
| --- | --- |
| a refusal's reads and its write, in the kernel; on loopback that includes waking the caller | 9 |
| decoding, encoding and sending its event | 7 |
| all the rest of a refusal: the head, the queue's rules, the browser guard, scheduling | 4 |
| an answered check with its event, in a convoy | 42 |
| the events that have no check, 51,000 a second | 19% of the core |

At four times 9,000, the aim is 8,100 answers beside 27,900 refusals. That takes 34% + 56% + 19% = 109% of the core. With only a refusal's first two rows it would take 98%, which leaves nothing for a pause or a new connection.
So **a gateway that reads every check and saves its event can hardly answer 90%.** Once it falls behind, callers hang up and dial again, which took another tenth of the core.

Two small changes gained nothing that we could measure. One keeps each refused body by itself, and not in a growing buffer. It stayed, since it is shorter.
[The other](../experiments/reading-refused-events-at-once.patch) decodes the event at once. With both, keeping and saving those events took 10.4 and 11.5% of the core, against 10.8 and 11.2%.
**Wrong guess:** one pair of runs had shown 6,400 answers against 3,400 for the first change. That was the machine's drift.

Only a check that is never read costs nothing. [A third patch](../experiments/shedding-connections.patch) closes the connection of each check that has waited for half of its timeout, once the gateway is swamped. Five variants took turns every 2 s, in one flood of 36,000 a second:

| such connections are | new ones a millisecond | answered a second: mean, and worst of ten | never read |
| --- | --- | --- | --- |
| **kept, as today** | **4** | 4,800; 2,800 | 8,800 |
| kept | 2 | 5,400; 3,100 | 5,500 |
| kept | as many as a short backlog lets in | 5,700; 2,000 | 4,300 |
| closed | 2 | 9,500; 6,500 | 15,000 |
| closed | 1 | 10,700; 7,500 | 17,200 |

Separate runs could not settle this: one with today's rules had 4,600 answers, one with no pace 9,300, and two that closed connections 6,000 and 10,000.
Closing meets the aim on average, and we left it out. Each answer that it gains costs about 1.3 attempts that the gateway never sees. Unless their callers send those again, later counts are short and carry no flag.
With TLS it would also cause up to 2,000 handshakes a second, which we did not try. The three rows that keep connections differ by less than their seconds do, so the pace of new ones stayed too.

## Loss, crowded cores and the hot card

These are single runs at ae1ffa23, on the same cores, with 200 clients.

The aim is a p99 with 0.1% loss within 3 ms of that with none, at any timeout. Both pairs meet it. Three nodes of two cores had 15,000 checks a second for 15 s, by `--scenario bad-day --trouble none` and `--loss-percent`.

| timeout | p99 with no loss, ms | with 0.1% | good checks, with none and with 0.1% |
| --- | --- | --- | --- |
| 10 ms | 3.07 | 4.10 | 100%; 99.76% |
| 2 s | 2.50 | 5.12 | 100%; 98.93%, while the host stole 0.19 cores and acknowledgements had a p99 of 369 ms |

None of those had a handover. Nor had six nodes that shared three cores with their load of 5,000 checks a second for 45 s, though a quarter of those checks missed their 10 ms.

Beside a card with 20,000 events a second (`--scenario hot-card`, for 30 s), its neighbours' p99 was 2.02 ms, against 1.60 before. Three nodes of two cores had 15,000 other checks a second, and none failed.

## A bot

A real bot sent 20,000 checks a second on one card, device and account for 5 s, beside 6,000 others. No event was given up, and no call took 20 ms more than its timeout. In its first second, 2 to 3% of the others failed or were flagged, before and after these changes.
In the other four, none did before. Afterwards 0.7% did, all in one second that had many retries, in a run from which the host stole 0.4 cores. So the aim of 0.1% is missed at the start, and not shown for the rest.

## Firewalls

Three real nodes had four clients behind a router's network namespace, with 200 checks a second that save after, and a timeout of 50 ms. In the end no check failed or was flagged in any row.

| trouble | cost |
| --- | --- |
| UDP is dropped from the start, or the MTU is 1,000 | `Dial` takes 0.29 s. |
| A stateful firewall; masquerading; masquerading with a random port for each node | None. A client has one socket and a flow to each node, so only the last drops passed answers, and the primary then sends its own. |
| The MTU falls to 576 | None. |
| That NAT forgets each flow after a second, with a timeout of 10 ms | 2 of 95 rare checks were flagged. |
| UDP between nodes is dropped from the start, later, or toward one node | One second's p99 was 10 ms. |
| One node is closed to UDP from the start | Each new client took 1 s to dial, and had its checks flagged for 1.2 s. **Mended** for up to 12 nodes: 0.29 s, and none. |
| One node is closed later, either way | Checks that need it are flagged for about 2.3 s. |
| All UDP is dropped or rejected later, either way, or above 300 bytes | **All checks fail for about 2.5 s.** |
| A client of a680ff8b | None, over TCP or after it has moved to channels. |

The 2.5 s are the price of telling a firewall from a stall without a storm of handshakes. We left them, since that happens once, when an operator changes a rule.
The chart needs no UDP port, since clients send to the pods' own addresses and it has no NetworkPolicy.
