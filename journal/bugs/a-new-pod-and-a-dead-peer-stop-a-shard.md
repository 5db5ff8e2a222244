# A new pod and a dead peer stop a shard

State: [a limit](../inherent-limits.md)

Found by a review of the code.

**How it showed.** A pod stops with both its peers up, and one of them dies before the next pod has started. Their shards wait for that peer, or for `lately give-up`, though two nodes run.

**Cause.** A new pod has [no disk mark](../the-disk-mark-in-a-pod.md), and a node leaves a receipt only beside a peer that is down already.

**What avoids it.** The chart's `node.markHostPath` keeps the mark on the machine, so a new pod there serves at once.

**Why it is otherwise a limit.** The two that run can't tell this from another history: the pod came back, committed with the third node while the second was cut off, and then got an old snapshot of its volume. Going on would lose those writes.

By reasoning, a receipt with each peer doesn't help, since only one would be spent in that history. A receipt with one peer covers the death of the other, but makes every restart wait for its holder, also on machines that keep their marks.

No other rule among the three nodes can do it. It would have to let the pod resume with either peer alone. So the pod may resume with the first while the second is cut off, and acknowledge a write. Then its volume goes back, and the first peer dies.
The pod and the second peer now hold exactly what they would if the pod had never resumed, so they go on, without that write. Receipts that expire, or take turns by time, leave this history as it is.
Only a witness outside the shard, or a mark that outlives the pod, tells the two apart.
By reasoning, a receipt in the archive has the fault of one with a single peer. A node must spend it before it resumes in any way, so every restart would wait while the archive is down.

**Test.** `TestANewPodBesideAPeerThatDiedMeanwhileWaitsForThatPeer` and `TestANewPodThatKeepsItsMarkServesBesideADeadPeer` in the simulator.
