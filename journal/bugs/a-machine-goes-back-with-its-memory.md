# A machine that goes back with its memory is trusted, though a peer has heard it since

State: fixed, and what remains is [a limit](../inherent-limits.md)

Found by a review of [the limits](../inherent-limits.md). Only the simulator has shown it, where the disk and its mark go back and the process restarts. Two narrow cases remain.

**How it showed.** n3 hears n2 but not n1. n1 and n2 save an event. n1 dies, and n2's virtual machine is restored from an earlier snapshot with its memory. n2 and n3 then answered without the event, and called that complete.

**Cause.** The disk mark is in that memory, so it vouches for the old disk. Peers remembered a node's incarnation, but not how far it had got.

**Fix.** Each frame bears its sender's watermark: the log's synced length, how many frames its process has sent, and how many round trips it has had with the receiver. It also echoes the highest that it has had from the receiver (`internal/replicaset/rollback.go`).
A node that finds the echo above its own watermark doubts its disk, as it does for a clone, before it uses the frame. Every vote, commit and tail exchange between two nodes takes a frame in each direction, so none completes first.
A node compares only its own counters, within one incarnation, so a late or doubled frame raises no alarm. The simulator checks that at every step.

Two holes in the first version were closed later.

- A peer forgot watermarks when it restarted. It now keeps them in its disk mark, which lasts just as long as they are needed: after a reboot its copies are suspects, and make no majority with the restored node.
- A restored node that was cut off for a while passed the remembered length and count of frames. The count of round trips rises only when the peer echoes it, so it stays behind however long the cut lasts.

| option | verdict, by reasoning |
| --- | --- |
| The peer judges a length that has shrunk | Heartbeats overtake entries, so healthy nodes would be accused. |
| Only heartbeats bear the echo | Votes take another connection, and can come first. |
| Only the synced length | A restored primary logs new writes, and can pass the remembered length. |
| Log the peers' watermarks | Each such record would raise the node's own, so an idle cluster would write for ever. |
| The monotonic clock in place of the count of frames | A hypervisor may advance it at the restore. |

**Cost.** About 46 bytes in each frame between nodes, once the cluster has the rules of version 6, and a checksum of 44 bytes for each that arrives. The mark has 48 KiB more. If two of a shard's machines are found to have gone back, the shard waits for an operator.

**What remains.**

- If the restored node's process also restarts before it hears that peer, only the synced length counts, and its log may pass that. Keeping the round trips in the mark would cover it, but a torn record would then accuse a healthy node.
- By reasoning, a restored primary can send a peer new entries before that peer's first reply tells it. If the peer lacked the entries that were lost, two different entries then have one position.
  The peer could drop entries with an old watermark. But heartbeats overtake entries in healthy use too, so a slow link would never deliver any.

**Why that is a limit.** Such a restore destroys synced writes together with the node's own evidence of them. Each further counter only narrows the race between the node and its last witness, and with no witness nothing can tell. So the manual assumes that it isn't done, and the watermarks stay as a partial defence.

**What to do.** Never restore a node's machine with its memory. Restore only its disk, and boot it.

**Tests.** `TestAMachineThatGoesBackWithItsMarkIsToldByAPeerThatHeardItSince` and its three neighbours in the simulator, and `TestANodeThatJoinsAgainEchoesNothingThatItHeardUnderItsOldID` in `internal/store`.
The simulator can't copy a process, so two of them forge the counters of a future. A further script showed the first remaining case, and went when that became an assumption.
