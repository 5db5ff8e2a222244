# A lone node that stops can't mark the events that it gives up

State: fixed

Found by an independent tester.

## Steps

1. Start a cluster of one node, with a counter `n` on `card`. Save 100 events of other cards.
2. Restart it with `--memory 64KiB`, so that it refuses events.
3. Send it three checks on `c1` with `"save": "after"`, and no other write. They count 1, 2 and 3, and their events are `unknown`.
4. Stop it with SIGTERM, and start it with its usual memory. Ask for `n` of `c1` 45 s later.

## Expected

The events are logged as given up, so the answer is incomplete.

## Seen

The stop takes 12.2 s and logs all three as given up. `n` is 0 and complete, with no flag (2 of 2 runs). The same shows on three nodes that are all told to stop at once (1 of 1). Release 18b4357 does the same.

Controls: the answer is incomplete if the stop comes 35 s after step 3, or if one `POST /v1/events` comes between steps 3 and 4. A gateway that stops, and one node of three, mark their events.

## Cause

`Run` (`internal/daemon/server.go`) shuts the listener down before `member.close` closes the node's own client, which only then gives the events up. Checks' events travel on the client's connection for reads, and a mark needs the one for writes
(`internal/client/write.go`). If that isn't open already, it can't be made. The primary's own mark would come after 40 s, but it is the same process. With three nodes, the other two have exited by then.

## Fix

A stopping node refuses new calls of the HTTP interface, lets the running ones end, and closes its client while it still listens and votes (`internal/daemon/stop.go`). It then stays for as long as a stopping peer is closing its own client.

The first try stopped there, and still failed on three nodes. From reading, the primary hands over to a node that has just begun to stop, and no stopping node stands for election. So a node that a peer has kept waiting for a second may lead again.

A second hole showed when the tests ran with each process paused for 0.3 to 0.8 s, about once in 6 s. A node took half a second of silence for a sign that its peer had finished.
So both peers left during one pause, 4 s before the marks were due, and the answer was 0 and complete again. A node now goes by a silent peer's last answer (`closingPeers`).

## Cost

Nodes that stop together all take as long as the slowest, at most 40 s. A silent peer adds half a second to a stop, or up to those 40 s if it had said that it was closing.
A peer that is silent from the first question on is still not waited for, since it may be dead. Calls that reach a stopping node after its handover get 503.
A node that is told to stop only after its peers have exited has no majority, and can only log its events.

A node leaves its receipts only after its client has closed, so one that is killed during that time leaves none. A code review asked for the old order, and both were tried once on three nodes, with one dead and one event refused.
With receipts last, the stop took 10.4 s, the event was marked, and the node served again without its disk mark. With receipts first, the node no longer counted toward the majority that the mark needed, and the answer was 0 and complete. So the order stays.

## Test

`TestALoneNodeMarksWhatItGivesUpAsItStops` and `TestNodesThatAllStopAtOnceMarkWhatTheyGiveUp` in `e2e`. `TestANodeThatStopsBesideADeadOneMarksItsEventsAndThenLeavesReceipts` holds the order of the receipts.
`TestAStoppingNodeStaysThroughThePauseOfAPeerThatIsClosing` in `daemon` has the pause.
