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

**Tardy answers.** They slow the writes that yield, to spare ordinary checks. After a flood, that kept every answer flagged for longer in order to make it quicker. A flagged answer no longer counts. We did not measure this alone.

## A flood of ordinary checks

FLOOD

**Its flags are true, and narrower names would hardly help.** The nodes can't both answer their capacity and save four times as many events, so attempts wait in the clients.
Merchants are drawn by Zipf's law. By calculation, once 100,000 attempts wait, about three quarters of all checks have a merchant with one of them, among 2 million. Names for single keys would spare the answers about cards, and few whole checks, for six messages an update.
The backlog also bounds the recovery: 64,000 checks a second for 10 s left flags for 3.8 s, in which the nodes used 2.6 of their 3 cores.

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
