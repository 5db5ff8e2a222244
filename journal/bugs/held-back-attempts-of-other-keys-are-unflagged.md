# In a general overload, answers lack the held-back attempts of keys that aren't hot

State: fixed

Found by a review of the fix for hot keys.

**How it showed.** The nodes have twice the checks that they can answer, and a bot tries one card 100 times a second. Clients fail about half of those checks without sending them, and keep their events for up to 15 s.
Trusted answers about the card lack those attempts meanwhile. Each of them failed as `overloaded` and was `unknown`, so no more attempts pass a limit than it allows.

**Cause.** A node knows which share of checks its clients hold back, and not which keys.

**Tried first.** The narrowest true flag would have clients name each key that they hold. Before building that, we counted in the simulator how many answered checks it would flag:
three nodes for 3 s, with 2.8 million cards and 62,500 merchants by Zipf.

| checks offered, of the capacity | failed | answered | of those, with a held-back event | for the card alone |
| --- | --- | --- | --- | --- |
| 120% | 3,718 | 21,642 | 6,135 (28%) | 5 |
| 200% | 19,420 | 22,551 | 13,955 (62%) | 70 |

Nearly all are busy merchants, which always lack a few events. So at 120% the fallback would get 39% of the payments in place of 15%, and at 200% it would get 80% in place of 46%.
We also assumed that sending the events at once would cost the node most of what the checks would have. That is true only if each has its own packet.

That flag was then built. A client's next check to a node named each key whose event it had held back or released since, and the node kept a count for each key. It flagged the bot's card.
One simulated run of each setting had three nodes, 50 clients and those keys, with 3 s at twice the capacity and then 3 s at 60%:

| a key is flagged | trusted answers, of 41,931 checks in the overload | of 12,539 in the next 3 s |
| --- | --- | --- |
| never | 13,631 | 10,136 |
| from 10 held-back events | 10,906 | 7,257 |
| from 1 | 6,679 | 4,107 |

In all three, 22,393 of the overload's checks were answered, and most other flags were for shards that turned events away. So the true flag halves the trusted answers, and goes on doing so after the overload, until the clients have sent all that they hold.
The threshold costs less, but leaves answers short and trusted. Neither was kept. A finished version would also have to handle lost notes, dead clients and new primaries, and would still miss an event until its client's next check.

**Fix.** Such an update now leaves with the client's next read to its node, or after 40 ms, which is 80 in a fleet. So the answers are right, and need no flag.
The client keeps it only in a flood, and then says so on its other events. The node flags all answers to checks that save, until a second after the last such word. A client says the same if its updates are 250 ms late for want of room in its window.
Until then it [names the keys](a-hot-checks-other-keys-are-unflagged.md) of those that are 40 ms late. That needs no counts, since a name lapses by itself, and it flags far less than the first try, since most updates leave in time.

| tried on the way | result |
| --- | --- |
| Never keep them | At four times the checks, the simulated nodes answered 89% of their capacity in place of 120%. Larger floods leave less still. |
| Keep them, and flag, from the first deep cut | A moment's cut flagged everything at twice the capacity, and for 4 s afterwards. A flood must now last 250 ms. |
| Treat the other keys of a hot check alike | It failed and flagged a sale's neighbours, so the client names those. |
| Name every update that the window holds up | In one of eight seeds, a wait of a moment flagged a card for seconds. |

[The outbox](../one-outbox.md) has since replaced these timed flags by names that the client withdraws.

**What no flag can cover.** A client fails such a check without a packet, so until its next packet the node can't tell that attempt from none. A client that is then paused or cut off sends no next packet, and its failed checks' events are `unknown` like those of any such client.
Only flagging every answer at all times would cover that. The five promises concern acknowledged events, and a failed check passes no limit.

**Tests.** `TestAnswersCountTheHeldBackAttemptsOfACardThatIsNotHot` and `TestAFloodFlagsAnswersUntilClientsHaveSentItsEvents` in the simulator. Before the fix, their 94th and 95th attempts counted 47 and 25, trusted.
The first asks 100 ms after the last attempt. For a while it waited 250 ms, which was longer than the manual's 80, because an update that the window held up had no flag sooner.
`TestAnAnswerLacksAHeldBackAttemptOnlyForAMoment` asks 100 ms after each of ten attempts.

**Cost.** In the simulator, four times the checks get 97 to 122% of the capacity answered in place of 120 to 125%, and doubled traffic as much as before. All answers of a flooded node are flagged, and stay so for up to three times the flood's length.
Three real nodes that shared one CPU of a busy machine were offered 16,000 checks a second. They answered 22,074 in 8 s, all flagged, where they had answered 30,754 with 3% flagged. That is one run each.
Fifteen simulated nodes near their capacity recover from a stall of 4 s in 3 s, as before. But 7,441 answers of the 4 s after it are flagged, in place of 110.
