# A lone node that stops can't mark the events that it gives up

State: open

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

`Run` (`internal/server/server.go`) shuts the listener down before `member.close` closes the node's own client, which only then gives the events up. Checks' events travel on the client's connection for reads, and a mark needs the one for writes
(`internal/client/write.go`). If that isn't open already, it can't be made. The primary's own mark would come after 40 s, but it is the same process. With three nodes, the other two have exited by then.

## Why it is open

No fix has been tried. Closing the client before the listener would abort the calls that a stopping node is still answering. The node needs to go on accepting its own client's connections after it has stopped taking calls.
That would not help a cluster whose nodes all stop at once.

## Test

`TestKnownALoneNodeMarksWhatItGivesUpAsItStops` in `e2e`, which is expected to fail.
