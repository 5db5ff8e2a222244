# A bot whose checks are held back fails other checks through its events

State: fixed

Found by an independent tester.

**How it showed.** Three nodes on one CPU held 2,000 honest checks a second. A bot offered 45,000 with `save: after`, and most got `hot_key`. From its third second on, 22 to 41% of the honest checks failed. A bot that saves nothing failed hardly any.

**Cause.** `Client.isOverdue` sent all held-back events once they took an eighth of `MaxPendingBytes`, whatever the node had asked for. Writes have no rank in `flow.CheckLimit`, so the node can only cut ordinary checks.

**A failed try.** Without that rule, so that the client gives the excess up, 39% failed in place of 38% (one run each). `DeferredPace` still sent each backlog within 15 s.

**Fix.** The updates of hot keys have a queue and a pace of their own, which halves when the node cuts ordinary checks or refuses a write. The excess is given up, and marked with one span for each hot key.
The tester's case now fails 0 to 0.9%. With a faster bot, 1.5 to 4.4% of honest checks failed in place of 57% ([the options](../failed-work.md#a-hot-keys-events)).

These runs also showed the bot getting `overloaded`, on which a checkout approves small payments. Its node was backed up and got no reads, so the client forgot that the key was hot. It now keeps its hot keys meanwhile.

**Tests.** `TestABotGetsHotKeyWhileItsNodeIsBackedUp`, `TestAHotKeysEventsWaitWhileOrdinaryChecksAreCut` and `TestAHotKeysEventsGetAllThatOrdinaryChecksLeave` in `internal/client`.
`TestABotOf20000ChecksLosesNoEventAndHarmsNoOtherCheck` and `TestNodesPushBackTheWritesOfABotThatWouldFillThem` in the simulator.

**Cost.** Under such an attack, more of a hot key's events are given up, which makes that key's windows incomplete until a repair.
In one later run each, the bot offered 20,000 checks a second for 35 s. The fifth release gave up none and failed 56% of the honest checks. That fix gave up 268,016 and failed 6%.

**Second fix.** [The outbox](../one-outbox.md) replaced that queue, and gave up none of such a bot's events. Updates that are more than the nodes can save beside ordinary checks are still given up and marked, since no client can keep them for ever.
