# Failed work costs no more than answered work

**Decision.** A read whose check has ended causes no early ping. A witness waits longer for a peer that has lately paused, which [has replaced](electing-at-once.md#who-is-lost) this page's count of false verdicts. A new client spares handshakes for the first half of its time.
A hot key's held-back updates never go at the cost of ordinary checks.

All runs here had 15 nodes on two CPUs and 960 clients on two more, unless they say otherwise. Each was made once, on a machine that had other work. 96 nodes were not run.

## False alarms

At 6,500 checks a second, single seconds long after a stall still failed a sixth of the checks. Counters in the clients showed why. Beside 46,000 reads and deposits, such a second had 11,600 pings, 4,900 inquiries and 8,400 reports of nodes that were alive.

| packets for a simulated check of 10 ms whose replies take 25; an answered one takes 5.0 | |
| --- | --- |
| no ping while the connection lists no read that is waiting | 10.0, as before: the deposits of a check that has ended stayed on that list |
| and those are taken off | 8.3: each new read inherited the silence of the ended ones |
| and a read is late only by its own wait, and false alarms can put its ping off beyond its timeout | under 6 |

An [earlier cure](a-zone-that-returns.md#checks-that-cost-more-once-they-fail) counted every ping as a false alarm, and let the patience grow fifty times. With it, a zone's uneven cut failed too many checks.
Now only inquiries count, and the patience grows at most eight times. The witnesses' part of that cure was kept as it was: in the simulator, witnesses report 29 of 640 short pauses in place of 99.

The price is paid only after false alarms. A node that dies in those seconds is reported up to 100 ms later, and pinged up to 125 ms later.
Each client still learns by itself, so the first late check of each costs its pings. A bad second therefore still happens, but doesn't keep itself going.

With these changes, a stall of 10 s at 6,500 checks a second was over after 7 s in both runs. Both then had bad seconds 11 to 15 s after it, while primaries moved.
**One node's death with a timeout of 10 ms shows no clear gain.** At 6,000 checks a second, 85 and 100% were answered before the changes, and 98 and 97% with them. The machine's other work differed more than the code did, and no run collapsed.

## The seeds that stalled

That earlier cure was dropped because 4 of 2,000 seeds made too little progress. We applied it again to its own commit. The first 2,000 plain seeds passed, and 3 of 11,000 with datagrams failed.
In all three, a node answered hello after hello with a fresh cookie, which the client ignored: [the stale cookie](bugs/a-channel-with-a-stale-cookie-never-opens.md), which has been fixed since.
False alarms stretch the gaps between hellos, so that such a channel waited 4 s before it gave way to TCP. The cure only exposed that.

## A cold start

| 960 clients start at once, with TLS | dials after the first second | all checks answered from |
| --- | --- | --- |
| one more node is asked every 100 ms | about 8,800 | the 15th second |
| after 100 ms, then 800 ms, then every 2 s, while earlier handshakes hang | about 470 | the 8th |

The [first such back-off](a-zone-that-returns.md#the-back-off-of-handshakes-tried-and-withdrawn) never reached a fifth address within a gateway's 2 s. This one ends after 4 s or half of the caller's time, and machines that accept no connection are passed as fast as before.
Beginning at a random address was only weighed: with four of five frozen, two dials in five would still fail.

## A hot key's events

Three nodes on one CPU held 2,000 honest checks a second, and a bot with two CPUs offered 45,000 that save after. Its events alone are more than the nodes can save beside those checks, so something must give way.

| option | verdict |
| --- | --- |
| Send all events that can wait no longer, as before | 57% of honest checks failed, and most of the others were flagged. The bot's clients gave events up all the same, from the ninth second. |
| Give whole events up | Tried earlier, with no gain: the pace still forced each backlog through within 15 s. It also marks each of the bot's merchants and cards, and once those overflow into a shard's filter, honest entities too. |
| Have the node refuse them | Only weighed. A refusal costs most of what saving does, and flags its shard's checks. |
| **Let only the hot keys' own updates give way** | 1.5 to 4.4% failed in five runs of nearly this code, and no honest answer was incomplete. One span covers any number of a key's updates. |

Those updates have their own queue. While they can wait they get spare time. After that their pace grows until the node cuts ordinary checks or refuses a write. It then halves, and takes 20 s to come back. Each such try fails a few hundred honest checks, and those are what is left.
A first version halved at any such sign, also before the pace had been forced, and let a forced pace begin at the last spare rate. It gave events up while the nodes had room, though in that run the bot's own clients also lacked CPU.

The price: a hot key's windows can become incomplete under an attack whose events would just have fitted, had ordinary checks failed for them.
Updates of keys that are not hot are still sent whatever that costs, since giving them up would flag honest entities for whole windows. So is the one hot key of an event with several entities, which [may be a merchant](bugs/a-merchants-sale-loses-its-events.md).

## Earlier overloads, run again

Each ran once at 34941239, on three cores of a busy machine, so the times are rough. Every audit passed.

| case | under a tenth of the calls failed from |
| --- | --- |
| Three nodes share one full core, and two are frozen twice for 0.6 s. | 3.4 s afterwards |
| A gateway is offered 18,000 checks a second for 20 s. | 1 s afterwards |
| Three nodes are flooded with checks. | 6 s afterwards |

A failed dial is refunded to its budget, so a port that resets every dial might cause a storm. Two nodes dialled such a port 22 times a second, both idle and under load. No fleet was tried.
