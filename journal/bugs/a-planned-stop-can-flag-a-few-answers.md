# A planned stop can flag a few answers

State: fixed

Found by an independent check of a record: two answers in 713,584 calls had `may_miss_concurrent` while a node was stopped with SIGTERM. The machine was busy with other work.

**Expected.** No flag. A burst's bound holds through a planned stop, and a primary flags its answers only after an unplanned election. So this breaks a promise, though no answer is short without a flag.

**Cause.** The record was not kept, so it is not known which of these it was.

- `sendTransfer` (`internal/replicaset/pendingtransfer.go`) doesn't wait for a reader that holds the shard's list of pending events. It tries again at each later step, while the Release leaves at once.
  If the reader gets no CPU for the whole election, the successor serves without the counted events, and flags its answers until they arrive. The test shows the first half of this.
- A primary that is silent for 250 ms gets a stand-in, as the manual says, and a busy machine can cause that.

**Tries to repeat it.** None showed a flag:

- two recorded runs of planned stops and changes of the schema, on 3 and 4 nodes, with 48,518 answers that count pending events during a planned change;
- three runs of planned stops under 829,000 checks in all, one with answers of 40,000 items that keep the list busy;
- simulated stops of 0 to 2.4 s, in which a client might still have taken the returning primary for gone. A node takes its shards back only after a second, and the client had always dialed it by then.

**A fix that was not made.** The host could wait for the reader. But it would then stall all of the node's shards and heartbeats, just when the node is short of CPU.
A lease that ran out meanwhile would flag answers for 40 s.

**Fix.** There is [no transfer](../one-operation.md). A primary tells its successor only how long to flag, which it reads without the list's lock, and sends that in the step of its Release.
The second cause is documented behaviour: a check that can't wait for a handover or a silent primary gets a flagged answer.

**Tests.** `TestAHandoverWaitsForNoCheckAndPassesOnItsFlags` in `internal/replicaset`, and `TestTheLogOwnsPendingEvents` in `internal/proof/sim`.
