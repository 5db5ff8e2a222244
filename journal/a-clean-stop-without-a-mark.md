# A clean stop without a mark

**Decision.** A copy that stops cleanly while one of its two peers is down leaves a one-use receipt with the other. With both peers
up it leaves none.

## The problem

One node is down. A second is stopped cleanly, and comes back in a new container or after a reboot, so it has no mark. It is then a
suspect and must hear from both peers, and their shards refuse everything until the first returns. A routine reboot beside a
dead machine was an outage.

Call them A (up), B (restarting) and C (down). B's disk may be a snapshot. B and C may have elected and saved behind A's back since that
snapshot, and A alone can't rule that out.

## Options

| option | verdict |
| --- | --- |
| A note on B's own disk that it stopped cleanly | Unsafe. A snapshot of a stopped node has the note too, and that is when careful operators take snapshots. |
| A receipt with A, which a start with a mark ignores | Unsafe: B starts with its mark, saves with C, and is then restored. The model finds it (`spend-before-promising`). |
| A receipt with both peers, at every stop | Safe only if every start waits for both, so each plain restart would depend on two nodes instead of either. |
| A receipt that expires | Reasoned about only. A start with a mark could go ahead once it had expired, but it must outlast a reboot, so that wait would be minutes. |
| **A receipt with A, only if C is down** | Chosen. |

No rule can serve in every case. Suppose B may serve with C alone after one start, and with A alone, without a mark, after another. A
can't tell the second from a snapshot of the same stop that is started after the first. So for each stop one of the two must wait.
If C is down at the stop, A is far the likelier to be there at the start. The price is the reverse case: A goes down and C returns while B
is stopped. B then waits for A even with its mark, or for `lately give-up`. If both peers are up at the stop, we keep the old choice, so a
node that loses its mark and a peer in the same moment still waits.

## Details that the design settled

- At the stop the copy makes itself a suspect, on disk. Every later start, from any disk, then goes through the holder by the rules that
  suspects already have, and there is no second kind of start to get right.
- The holder keeps the receipt only in memory. Forgetting is always safe, so spending it needs no fsync. A copy that still has its mark takes
  any fresh reply from the holder, so two restarts at once cost it nothing.
- A receipt ends when the holder's log names other voters, since with four of them B could become trusted without asking A. We checked for three
  voters only where the receipt is made. The model, 42 million states in, had the voters become four while the deposit was still being
  retried. The holder now checks too. 30,000 random seeds had missed that.
- A start with a receipt takes a new incarnation. Otherwise a late copy of the deposit revives a receipt that was spent.
- Only groups of three leave receipts. In a group of five with one node down, the other three are enough for a suspect.

The model has a story for each of these rules, and the simulator a script. On five virtual machines under load, with
one off, a second was stopped, lost power and lost its mark. Every shard served within 0.8 s of its start.
