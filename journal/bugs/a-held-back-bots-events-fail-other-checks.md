# A bot whose checks are held back fails other checks through its events

State: open

Found by an independent tester.

**How it showed.** Three nodes on one CPU held 2,000 honest checks a second. A bot offered 45,000 with `save: after`, and most got `hot_key`. From its third second on, 22 to 41% of the honest checks failed. A bot that saves nothing failed hardly any.

**Cause, by reading.** `Client.isOverdue` sends all held-back events once they take an eighth of `MaxPendingBytes`, whatever the node has asked for. Writes have no rank in `flow.CheckLimit`, so the node can only cut ordinary checks.

**A failed try.** Without that rule, so that the client gives the excess up, 39% failed in place of 38% (one run each). Why was not traced. Each event that is given up costs the nodes marks,
and `DeferredPace` still sends a backlog within 15 s. A fix probably needs one mark for many events of a key, and a node that ranks a hot key's events behind ordinary checks.

**Test.** `TestKnownABotsEventsWaitWhileOrdinaryChecksAreCut` shows the client's part.
