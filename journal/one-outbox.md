# One outbox for an overload

**Decision.** The updates of checks that travel without their queries wait in one outbox for each node, and leave merged by shard. Those of hot checks *yield*: the node pushes them back while it is short of time.
A client names the key of any late update to all copies of its shard, and withdraws the name once the update is saved, [or its shard has the mark](holding-a-bot-back.md). A key is hot by its share and its type's rate, with nothing learnt.

This replaces three queues, a pace, a second queue behind the window, and the node's usual shares ([the earlier rules](spare-time-for-hot-checks.md), [and their patches](failed-work.md#a-hot-keys-events)). The old version below is a680ff8b.

## The problem

A bot of 20,000 checks a second [hung its client](bugs/a-bot-hangs-its-client.md), had its events given up, and got honest answers flagged. Each held-back update was a command of its own, and three kinds of flag ran on timers.

On a throwaway prototype, the bot's checks saved nothing, and `RecordAsync` sent each event. Three nodes on one CPU had 2,000 honest checks a second:

| beside | the old version | with plain writes |
| --- | --- | --- |
| a bot of 20,000 a second | 11,000 to 24,000 events given up; 13 to 17% of honest answers flagged | none; 0.2% |
| a sale of 12,000 | 39 to 47% flagged | 0.1% |
| a bot of 45,000 | 240,000 given up | 41,000 a second saved, but 39% of honest checks failed |

So plain writes were better, and needed a push-back.

## The design

- **Merging.** A flight sends one command for each shard. A shard knows a retry by its command's salt and first time, so only updates that were never sent are merged. After a try without a reply, each part gets a command with the merged header.
- **Two windows.** One is for updates that the node must take, and one for those that yield. The second narrows when the node's applying is 8 ms behind, or an ordinary answer takes a third of its timeout. The node refuses at 30 ms, while such answers keep coming, or while it cuts ordinary checks.
- **Lanes.** Ordinary updates share one, those of hot checks another, and each hot key of a bot has its own. Shared lanes go first.
- **Names.** A name lasts 41 s, which outlasts the client's tries and its mark, and is withdrawn explicitly. So no flag lapses while an update is kept, and none outlasts it by more than a packet.

## What it gains

Real processes ran four clients with 2,000 ordinary checks a second and a timeout of 50 ms, for 12 to 19 s after the first second of the trouble. Each figure is one run. The machine had 30 to 60 runnable threads of other work on its 32 cores, so trust only large differences.
Ordinary checks and the bot draw their other keys from the same 200,000, so some flags are true.

| three nodes | version | ordinary checks that failed | that were flagged | events given up |
| --- | --- | --- | --- | --- |
| on two CPUs, a bot of 20,000 | old | 0; 2.8% | 13%; 25% | 0 |
| | new | 0; 0.03% | 0.005%; 0.10% | 0 |
| on one CPU, the same bot | old | 0.19% | 48% | 0 |
| | new | 0.01%; 0.02%; 5.6% | 0.10%; 0.6%; 15% | 0 |
| on one CPU, a bot that offered 38,000 | old | 5.5% | 58% | 366,000 |
| | new | 1.6% | 0.2% | 210,000 |
| on one CPU, a sale of 12,000 | old | 33% | 33% | 0 |
| | new | 0.01% | 0.4% | 0 |
| on one CPU, a bot that grows to 20,000 in 25 s, with a timeout of 10 ms | old | 7.9% | 29% | 102,000 |
| | new | 3.2% | 0.5% | 0 |

The aim was under 0.1% failed or flagged. With two CPUs that held in one run, and was missed narrowly in the other. On one CPU the bot's events alone nearly fill the core, and we did not trace the bad run.
A flood of 24,000 ordinary checks a second got 8,400 answered against the old 7,400. In an earlier pair, whose load fell behind, it was 2,700 against 3,700. Both versions flag all of a flood's answers.

Those runs were before a primary's answers waited for a secondary. Where nodes share cores, that wait grows with the events that they apply, and no queue of reads shows it. So we added the sign of tardy answers, with a timeout of 20 ms and up to 72 runnable threads:

| a tardy answer | ordinary checks that failed beside a bot of 20,000, on two CPUs | events given up | failed beside a bot that offered 45,000, on one CPU |
| --- | --- | --- | --- |
| changes nothing | 4.6% | 0 | 15%; 22%; 35% |
| counts only by the mean wait of reads | not run | | 10%; 13% |
| has the node refuse what yields | 0.5% | 36,000 | 5.8%; 8.5% |
| **narrows the window, and brings refusals if it keeps happening** | 0.9%, and 2% flagged | 0 | 3.4%; 15% |
| the old version | 1.3%, and 47% flagged | 0 | 0.4%; 3.4%; 4.4%, and 5 to 34% flagged |

So a bot that is more than three nodes on one core can save now fails more ordinary checks than it did. Its keys that aren't hot are a quarter of its updates, and are never pushed back once its client is short of memory.

An independent tester saw the same: 5 to 22% in five runs, against 0.2 to 4.4% in five of the old version, whose bot managed only half as many checks. The bot's hot updates are not the cause: with their window kept from growing once the outbox overflows, 6 and 14% failed.
At 12,000 a second, which both bots managed, 2.8 and 2.9% failed against 0.2 and 0.9%, and under 1% were flagged against 29 and 30%.
The old version's clients beside a bot of 20,000 failed 12 to 25% with new nodes, and 0.3 to 2.2% with old ones, at about the same use of the core. By reasoning, a confirmed answer needs three turns on a full core where it needed one. We did not trace that.

The tester also found that [far zones made answers tardy for good](bugs/far-zones-starve-an-outbox.md).

In the simulator, with 50 clients, three nodes of one core ran at 60% of their capacity. Its costs are about four times the real ones.

| ordinary checks, one seed each | failed, old | new | flagged, old | new |
| --- | --- | --- | --- | --- |
| of 25,000 beside a bot of 20,000 through the same clients | 215 | 218 | 10 | 6 |
| through two of its own | 70 | 19 | 1,449 | 1 |
| beside a bot of 45,000, of which 130,000 and 110,000 events were given up | 565 | 60 | 1,619 | 0 |
| beside a sale of 12,000 | 102 | 102 | 4 | 4 |
| of 42,000 at twice the capacity | 22,499 | 21,847 | 10,217 | 7,875 |
| of 84,000 at four times | 62,957 | 62,834 | 20,106 | 19,781 |

Beside a bot or a sale, all of the new version's failures were in the first second, before the clients had heard. At that load the simulated nodes can't save all of 20,000 events a second, so a backlog grows in both versions.

## What we tried

| try | what happened |
| --- | --- |
| No update of an ordinary check ever yields | At four times the capacity, 2,700 checks a second were answered in place of 7,300, and still all flagged. So floods stay a state of their own. |
| A flood begins with the first deep cut | At twice the capacity, 11,300 of 41,700 answers were flagged in place of 7,900. A flood must still last 250 ms. |
| Name each key in a flood | By reasoning: in a fleet, names would take more packets than the answered checks do. One name stands for all keys of the node. |
| Name a key only to its primary, whose successor flags the whole shard | A node that a bot slows hands its shards over. 5% of ordinary answers were flagged, against 0.04% once secondaries had the names. |
| Yielding updates keep the node within three quarters of its time, as hot checks do | After a bot's end, 50 clients saved 2,500 events a second, against 12,000 to 20,000. Reads go ahead of applying, so the lag of applying is the better sign. |
| Narrow the window at each silence of 10 ms | Nodes that shared a core were silent seven times a second, and the window never opened: 13,000 events were given up. Only a write that meets silence narrows it now. |
| Let refusals and silences narrow a window to one update | After an outage and a change of the schema, a backlog went through one update at a time, since `wrong_schema` widened nothing. Three of 20,000 seeds made too little progress. |
| Go on answering hot checks beside a backlog | Those answers were all flagged, and took the time that the events needed. In the sale, 15% of ordinary answers were flagged, against 0.4% when the client holds back 63 hot checks of 64. |
| All lanes take equal turns | 0.9% of ordinary answers were flagged beside the bot, in one run. That is within the spread of the chosen order, which we took since each update of a shared lane flags another key. |
| Give up the oldest update of the longest lane | Only weighed. The newest is refused instead: one span marks either, and nothing has to be searched. |

**A wrong guess.** We took the short answers beside the bot for names that waited behind updates. That was one cause. But the client also held back only 13,000 of 110,000 checks.
Its datagram channel was full, so the queue stood in the client, and the node saw short waits. And the client ignored the answers of checks that had timed out, so it seldom learnt that the key was hot.
It now learns from late answers, and holds hot checks back from its own deep queue. No ordinary check failed in the next run, where up to three quarters had in some seconds.

## Who is hot

A learnt share can't tell a slow bot from a big merchant, since their reads are the same. So the schema says it: `checks_per_key`.

| default | verdict |
| --- | --- |
| 5,000 a second, above a big merchant's | By reasoning: a bot of 3,000 fills a small gateway, and one with large questions needs far less. It would get `overloaded`, on which a checkout approves. |
| **The old floor of 160** | A bot is always hot, and so is a big merchant. That must cost it nothing in healthy use. |

With the old rule, hot checks were cut once a node was three quarters busy, which held a merchant back at 80% of the capacity. They are now cut from nine tenths. A slow bot then fails 10 of 5,174 ordinary checks in place of none.

That was not enough, as an independent tester found. The cut went down to three quarters of the node's time, and renewed itself for as long as it cut anything. So a merchant with a third of the checks lost most of them on nodes that could answer all.
Now only hot checks that are over three fifths of a node's reads are kept to its spare time. Others lose what the node can't answer. That needs no history, since a bot that harms a node is soon most of its reads. A read counts once for each hot key of its check.

| simulated, one seed each: the merchant's checks that failed, and the others' | the old version | cut from nine tenths | **cut so only above three fifths** |
| --- | --- | --- | --- |
| at 0.9 of the capacity | 0; 0 | 62%; 0 | 0; 0 |
| at 1.15 | 3%; 2.5% | 78%; 0 | 35%; 0.4% |
| at 1.5 | 35%; 27% | 95%; 0.9% | 85%; 1.6% |
| a sale that begins at 0.9 | 65%; 0 | 47%; 0 | 0.05%; 0 (with a half in place of three fifths) |

A half and three fifths did alike, and that merchant has about 43% of its node's reads. The slow bot now fails 21 of 5,198 ordinary checks. In a true overload the merchant still pays first, since nothing but a declared rate can tell it from a bot.
One with seven tenths of the checks still lost 35% of them at 0.8 of the capacity, where the old version lost none. Giving a single hot key nine tenths of the node's time made that 1%. We left it, since a bot on one card would then keep its node too full for any stall.

Hot keys are counted by Space-Saving, in 16 counters. The majority counters that it replaces let a key hide behind a busier one with the same counter.

A client is hot with over half of the reads. With the old window of 4,096 reads, or with 1,024, a flood through one client was found too late: about 350 ordinary checks failed at its start. With 384 it is 7 to 107.
A threshold of 15% was as fast, but would have made each of six equal clients hot.

## What it costs

- In an overload, a big merchant whose type declares no rate loses its checks first.
- A client with over half of a node's reads is cut before the others, even if it always had that share.
- A name goes to three nodes. It waits for a request to share a packet with, for up to 80 ms. No fleet was measured.
- If a client dies, or can't reach a copy when it withdraws a name, that key stays flagged for up to 41 s.
- [A shard that changed its primary in a flood](bugs/a-floods-flag-outlasts-a-failover.md) stayed flagged for as long, until names went to all copies.
- A copy that is added while a client is cut off has none of its names.
- The logic is no shorter: merging and the withdrawal of names took what the queues and the learning gave back.
