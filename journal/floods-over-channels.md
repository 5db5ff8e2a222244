# Floods, bots and firewalls over channels

**Decision.** The tests of bots and floods use channels, as the product does. The updates of a check with one hot key yield only to a cut that is deep and lasts.
A moment's refusals flag their keys and not their shard. A flood of ordinary checks still flags nearly every answer.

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

It looks like a clear gain, and is not in the product only because it was not tried between far zones or on the bad day, where it could prolong a cut. That flood also had 108 handovers, some of them the cluster's first placement. We did not trace them.

**Its flags are true, and narrower names would hardly help.** The nodes can't both answer their capacity and save four times as many events, so attempts wait in the clients.
Merchants are drawn by Zipf's law. By calculation, once 100,000 attempts wait, about three quarters of all checks have a merchant with one of them, among 2 million. Names for single keys would spare the answers about cards, and few whole checks, for six messages an update.
The backlog also bounds the recovery: 64,000 checks a second for 10 s left flags for 3.8 s, in which the nodes used 2.6 of their 3 cores.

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
