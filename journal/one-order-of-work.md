# One order of work, and who pays for an overload

**Decision.** A node refuses little but the reads that are already late. If reads queue, it works out which share of checks it can answer, and tells its clients in each answer.
They hold the rest back without sending them: first the checks with hot keys, which fail as `hot_key`, then those of hot clients, and then any. The events of those checks wait in the client for the node's spare time.
This replaces the node's budget for a turn, its separate rule for hot entities, and the limit that each client [learned from refusals](one-request.md).

[A later page](spare-time-for-hot-checks.md) replaces the rules by which the node finds that share, and what makes a key hot.

## The problem

These figures are from a study of 0da54a9e with throwaway patches, on nodes of one core or less, in the `service` shape with a timeout of 10 ms. Shares are of the capacity.

| | 0da54a9e | with the patches |
| --- | --- | --- |
| all traffic doubles: answered | 16%; 41% | 71% if refused checks' events ride in other packets; 89% if nodes also refuse only late reads; 142% if they also slow batches, of which 86% were then refused |
| four times the checks: answered | 16% | 10% with riding events; 94% if those stay in the client until the end |
| a bot's 20,000 checks a second: other checks that failed | 30 to 78% | 2.3% if a client refuses its dominant key first |

Refusing a read saved little. In the collapse, answering took 10% of a core, and replies 7%. Applying took 26%, receiving 10%, acknowledgements 7% and admitting 6%, mostly for the events of refused checks, each in a packet of its own.
And the general refusal struck before the one for hot entities, so clients cut everybody's checks. The bot then got `overloaded`, on which the manual said to approve small payments.

## Who decides

| option | verdict |
| --- | --- |
| Nodes refuse the excess | By then they have paid for the packets and the event. Each node also refuses other checks than its peers do |
| Each client learns a limit from refusals or waits | It needs refusals in order to learn. In a fleet a client hears from a node two or three times a second, which is too seldom to search for a rate. By reasoning |
| A node gives each client a rate | At those rates, one token in each of 960 buckets is a third of a second of a node's work. By reasoning |
| **A node gives all clients a share, and each read says which share it has passed** | The node sees every read, so it reacts within milliseconds. It also knows what is being offered however stale its clients' shares are, so it computes the share and needn't search for it |

A client draws one number for a check and compares it with the largest cut among the check's primaries. So all nodes lose the same checks.

The node finds hot keys, since it sees a bot within a few hundred reads, where one of 960 clients would need a fifth of a second. It marks the answer to such a read. Sending clients a list of the keys' hashes would be as fast,
but would show any caller a hash of a card number.

## A bot or a big merchant

In the traffic, a bot on one card looks like a merchant with a third of all payments. We considered calling a key hot only against its own past, but a bot can start slowly, and a sale starts at once.
So the error names the types of the hot entities, and the caller decides. It isn't retryable, so a program that follows the earlier manual challenges the payment instead of approving it.
Checks are ranked by their number of hot keys, so a company with one merchant still has its bots refused first.

## What the simulator showed

The simulator got a shape in which one loop answers, pays for packets and applies. Three such nodes hold about 7,000 checks a second. These are single seeds, with 50 clients.

| try | what happened |
| --- | --- |
| The limit may grow only to 1.25 times what is served | On real nodes, 58% of checks were still refused a second after a flood, with idle CPUs. Stale cuts lowered what was served, and that lowered the limit |
| Any two slow intervals start the limit, for all ranks | On a busy machine, stalls set it just above the usual load. Noise in the estimate then cut 3% of ordinary checks while reads waited 0.1 ms. The first rank now needs a lasting or growing queue |
| The bot gets all that the others leave | Reads waited 4 to 7 ms, and 2 to 4% of ordinary checks timed out. Leaving 15% unused, and growing a tenth as fast, left almost none |
| Writes get half of a full node | 73% of the capacity was answered at twice the capacity in all traffic, against about 90% with a third. At 1.2 times the capacity, a third gave 84 to 96% over four seeds, and a quarter 93 to 120% over six |
| Late reads count toward the node's speed | They are refused cheaply, so one big client stayed at 3% |
| Late reads count as zero speed | With timeouts of 2 s the limit fell for as long as the old queue lasted, and 6% was answered |
| A key with a tenth of the reads is hot | The workload's top merchant has 8%. On real nodes it got `hot_key` 2,746 times in a general overload |
| Hot clients are counted over as few reads as keys | One of 20 equal clients was hot, since a loop takes each client's reads in runs |
| Clients ping an overloaded node as soon as any other | Each read that waited 2.5 ms cost four more packets. With four times the patience, and faster growth while the node is idle, 118% was answered at four times the checks, against 89% |
| Only clients hold a bot's checks back | The reads that were already queued failed 20 to 180 ordinary checks. With the node refusing those, 0 to 10 failed |
| A queue of a fifth of any timeout starts the limit | In a fleet with timeouts of 2 s, a hiccup of the machine failed 968 checks as `hot_key`. Timeouts over 250 ms now need waits of half their length |
| Slow reads always lower the limit | A node that shares its core delays all reads however few they are, so the limit would fall for ever. Found by reasoning, and now a test |
| A bot that only just overloads a node is let back in quickly | With stalls, 0.9% of ordinary checks timed out. Leaving a quarter unused after the second overload gave 0.05%. A hot key that nearly fills its node then loses 15% of its checks, in place of 1.5% |
| A client that is short of memory sends all its held events | They filled the connection ahead of its reads. They now pass the window of other events, on the connection for writes |

## On real nodes

Five busy cores can't generate these loads, so we made three one-core nodes about three times slower, by spinning in their loops. They held about 6,000 checks a second. The old version is 3053e10b, and each figure is one run.

| | old | new |
| --- | --- | --- |
| all traffic at twice the capacity: answered | 14% | 116%, and 113% in the worst second. Both refused about 33,000 batch events in 5 s |
| four times the checks, with the load far behind its schedule | 0.3% | 75%, with the first version |
| a bot of 6,000 beside 4,000 checks a second: others that failed, by second | 36 to 77% | 0.1 to 17%; in a longer run 0.4 to 31%, with one node full of the bot's events alone |
| a bot of 4,000 beside 3,600, two runs | not run | 0.7% in each |

We made one run of each at full size. Doubled traffic met its target, and the flood of checks, the bot and the changes of nodes missed theirs.
The bot failed 1.4% of other checks before it was left a quarter unused, and 0.46% afterwards. Only the first run had another cluster beside it, so the change may not explain all of that.
We [traced the misses later](spare-time-for-hot-checks.md). For the flood, the load's own lateness is a suspect, as are the held events, which drain at no less than a fifteenth of their number a second.
A bot's events cost the nodes about 25 µs each even when its checks are refused, since each update travels as a command of its own. Merging them is the next thing to try.

## Through a gateway

A bot fills a gateway long before it fills the nodes, and [a gateway refuses checks unparsed](gateway-front.md). So it takes the hot keys from its client, and looks for their fields in the text of each check that has waited.
Each hot key cuts the wait that a check is allowed to a third. The bot then gets what the others leave, with no rate to estimate. The first version looked only for the key's value, so a bot that called its device `payment` would have had every payment declined.

With a gateway of one core, 1,500 checks a second, a bot of 12,000 and a timeout of 20 ms, 633 other checks failed in 6 s before this and 134 with it. Of those, 128 were in the first second. That is one run each.

It misses a key that is derived from other fields, or written with escapes. A refusal still costs a quarter of an answer, and the refused check's event is not saved.

## Bulk work

Moves took half a core, and catching a peer up a fifth, however busy the node was. In the study, 0.6 to 25% of checks failed while a node was added, drained or given a new disk. A throwaway patch that paused catching up cut the failures at a node's return from 521 to 248.

Both then went at their full pace while the loops left a core unused, and in proportion otherwise, down to a fifth. They later got [less](spare-time-for-hot-checks.md#what-a-trace-showed), and now [yield instead](bulk-work.md). A checkpoint that the log needs isn't slowed, or a full node would fill its disk.
While a node has checks held back, it and its peers admit only ten chunks of an import a second.

## What it costs

- A held-back check's event counts up to 15 s later than it did. It is `unknown` in both designs, but a sender that dies now loses more of them.
- Until a cluster has switched to rules 5, new clients get no cuts, and clients of 0da54a9e never do. Both are then limited only by deadlines.
- In a general overload, an honest key with over 15% of a node's reads loses its checks first. In a fleet that is true of the largest merchants.
- The start of a bot or a flood fails other checks for 10 to 50 ms, since the news travels behind the queue.
