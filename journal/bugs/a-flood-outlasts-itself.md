# After a flood, the cluster stays down

State: open

Found by an independent tester.

**How it shows.** Three nodes on one core got 25,000 extra checks a second, which saved after, for 15 s. For the next 25 s they saved nothing, said `not_primary` over 100,000 times a second, and were dialled hundreds of times a second. The clients then gave their events up. Two brief freezes at high load have also refused writes for over 10 s.

**Cause.** A check's event is never shed, so the flood waits in the clients. Three paths send all of it again, outside the retry budget: `mayLeave` sends each write of a silent primary to its secondaries, `deliver` and `learn` release a shard's whole queue, and `Conn.isDead` replaces a slow node's connection (all in `internal/client`).

**Lead for a fix,** untried. Keep a write away from copies that are known to be secondaries, release queues through the node's window, and wait longer before each redial.

**Test.** `TestKnownABacklogIsNotSentToASilentPrimarysSecondaries` in `internal/client`.
