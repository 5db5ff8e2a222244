# After a flood, the cluster stays down

State: fixed

Found by an independent tester.

**How it showed.** Three nodes on one core got 25,000 extra checks a second, which saved after, from 200 clients for 15 s. For the next 25 s they saved nothing, said `not_primary` over 100,000 times a second, and were dialled hundreds of times a second. The clients then gave their events up.

**Causes, and their fixes.** Several loops each kept the nodes behind, and each showed only once the one before was gone.

| Cause | Fix |
| --- | --- |
| A check's event is never shed, so the flood waits in the clients. Every silence, broken connection, served probe and new epoch sent all of it again. | Such an event passes one window for each node, whatever released it (`client/eventwindow.go`, `flow.EventWindow`). |
| New calls waited behind that backlog, in the client's window and in the node's limit. | The backlog has a window and a limit of its own (`backlog.takesLive`). |
| Every operation of a silent primary asked both secondaries, which could only say `not_primary`. | One operation of a shard asks at a time, and pays from the retry budget (`Client.mayLeavePrimary`). |
| A node that replied to requests of 5 s ago counted as well, so its sockets never drained: they held 42 MB. | A node that takes over 0.5 s to reach a ping gets nothing more until it has (`node.isBackedUp`). |
| One turn over 400 full connections took seconds, in which the node read no peer, and lost its leases. | A loop does its other work every 60 ms, and gives peers that are ahead as much time as checks (`loop.interruptIfLong`). |
| A client's limit on checks rose between two such turns by more than it fell. | A slow refusal counts for as long as it took (`CheckLimit.Refused`). |
| A stand-in was handed the whole backlog, and sweeps of it took half of the clients' CPU. | It gets only the events that a check has counted. Queues of writes are swept once a second. |
| Each client asked for the map twice a second, on new connections. | A suggested refresh waits three times as long as the last one took. |

**Failed tries.** The first three fixes alone passed the tester's case in 3 s, but a flood of twice the rate still never ended. Doubling the wait before each replacement of a silent connection barely lowered the dials, most of which were for the map, and it broke the simulator's limit of 2 s for recovery from a cut. It was taken out.

**Measured,** once each, on a busy machine. Service was normal within a second of the tester's flood, and of one that lasted 40 s. It took 5 s after twice the rate, before the last of these fixes, and 2.4 s after two nodes were twice frozen for 0.6 s. An earlier state of these fixes took 10.4 s after freezes at a load beyond the nodes' capacity, which was not repeated.

**Tests.** Those of `internal/client/eventwindow_test.go` count what a client sends. `TestALongTurnOfChecksIsInterruptedForOtherWork` in `internal/eventloop` holds the loop's interruption. The wait between refreshes has no test of its own, and was measured on real processes.

**Cost.** A backlog reaches a new primary in several round trips, and not in one. That primary flags its answers for longer than a sender tries, so none is short unseen.

**A last rerun** of the tester's case passed twice. A third run, beside three other overload runs on the same machine, took 12 s to recover where 10 are allowed. That was not traced.
