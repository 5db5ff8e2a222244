# A merchant's sale loses its events

State: fixed

Found by an independent tester, in the fix for [a bot's events](a-held-back-bots-events-fail-other-checks.md). No release had it.

**How it showed.** Three nodes on one CPU were offered 12,000 ordinary checks a second, and up to 16,000 at one merchant, for 40 s. Clients gave up 368,898 of the sale's 578,748 events, and the merchant's windows were incomplete until a repair.
The fifth release saved them all. Beside 2,000 ordinary checks, two of four runs lost some.

**Cause.** Every hot key's updates yielded to ordinary checks, and a merchant is hot when its sale starts. The updates of its cards, devices and accounts were still forced through. They kept ordinary checks cut, so the merchant's own never got their turn.

**Fix.** Updates yield only if their check has several hot keys, or their event has a single entity. Otherwise giving them up spares the nodes little. The same sale then lost none of 592,468 events.

**Tests.** `TestOneHotEntityOfSeveralLosesNoUpdate` in `internal/client`. `TestASaleWhoseEventsFillTheNodesSparesOtherChecks` in the simulator.

**Cost.** 18% of the ordinary checks failed in that overload in place of 10%, in one run each. A bot that keeps one key and varies its others is treated like a merchant.
Later runs on a busy machine also failed more ordinary checks than the fifth release: 22% against 10% beside 7,000 a second, and 41% against 30% beside 4,000. Both releases force a sale's events through by the same rule. But a check now has twice the operations, for its [deposits](../deposits.md), which we take for the cause without having isolated it.
In the simulator, with a core for each node, neither failed over 4 of 29,000 ordinary checks beside a sale of twice the capacity.
A bot with a hot card at a merchant that is hot too can still make both incomplete.

**Tried for the failed checks.** They begin when the sale's clients have filled an eighth of their memory, and force all further events through. Two fixes of wrong answers have since made checks dearer: deposits, and
[sending ordinary held-back events at once](held-back-attempts-of-other-keys-are-unflagged.md). We switched those off in the client, and ran it at the same time as the fifth release, on other cores.
Three nodes on one CPU had 4,000 ordinary checks a second and a sale's 12,000. The host was busy, so this only suggests that deposits are not the whole cause.

| ordinary checks that failed, in two runs | this code | the fifth release beside it |
| --- | --- | --- |
| unchanged | 55%, 82% | 42%, 40% |
| without deposits | 54%, 80% | 52%, 43% |
| also letting ordinary held-back events wait | 31%, 63% | 42%, 46% |

We also guessed that the forced events leave in bursts, and paced them at nine eighths of the rate at which they had come. That was not kept.
On real nodes beside 2,500 ordinary checks, 3.2 and 70% failed, against 2.4 and 70%. In the simulator, with updates three times as dear, it failed 316 and 503 of 24,000 beside two sales, against 165 and 890. The fifth release failed 92 and 784 there.

**Fix for the failed checks.** [The outbox](../one-outbox.md) merges the updates, and holds the sale's checks back while its events wait. Beside a sale of 12,000 a second, 0.01% of ordinary checks failed in place of 33%, in one run each.
A sale whose events are more than the nodes can save for 15 s is still forced through, since the other choice is to lose them.
