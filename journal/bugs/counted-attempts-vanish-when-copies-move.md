# Counted attempts vanish if the copies that know them move

State: fixed

Found by an independent tester.

**How it showed.** A shard was short of memory, and its primary counted and refused ten attempts. Their gateway died, and the primary and the deposits' holder were drained within 35 s. The card had 0 attempts, trusted.

**Cause.** A departing copy reported only the deposits of earlier epochs, and never its hints. It was then deleted, and a node reports nothing for a shard that it doesn't hold.

**Fix.** The node makes deposits of the hints, and goes on reporting without its copy (`internal/replicaset/leftdeposits.go`). It asks to have them saved after 2 s, since a drained node may soon be switched off, and marked after the usual 35. It hears of no election, so it reports to all of the shard's nodes.

**Failed tries.** Keeping the copy until then held its memory for 35 s, and simulated clusters came to rest too late. Marking after 2 s too flagged events that their senders were still saving, in six of the simulator's seeds. So [a drain waits for them](a-drain-ends-before-its-nodes-events-are-safe.md).

**Test.** `TestCountedEventsOutliveTheMovesOfAllCopiesThatKnowThem` in the simulator.

**Cost.** About one more entry for each copy that moves under load.

[The tail](../the-tail.md) has since replaced this mechanism, and tests that are named here.
