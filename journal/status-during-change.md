# Status and readiness while things move

**Decision.** A copy's wait of under five seconds doesn't make its node unready, nor does a longer one in which the copy
keeps applying. If the wait follows a change of epoch or voters, the shard is `moving`. "Safe to stop" ignores all this, and
goes by the present moment.

## The problem

Both verdicts were drawn from one instant. A secondary counts as catching up whenever its news is older than a lease, which is
so for a moment after every handover, and now and then on a busy node. `/readyz` failed 2 to 7% of polls at a peak, and a planned
move looked like damage.

## What it took

Three nodes with 192 shards grew to six, and one was drained, under light load. A fresh status was taken every 10 ms or as fast as it
came, on a machine that other work kept busy.

| version | polls | degraded | waiting |
| --- | --- | --- | --- |
| one instant | 772 | 236 | 0 |
| short waits after a change count as moving, on a node that has been ready | 677 | 5 | 11 |
| also on a new node, and a handover in progress counts as moving (three runs) | 2,007 | 9 | 0 |
| also a second look, 100 ms later, at a shard that lacks a copy though its nodes all answer (two runs) | 988 | 0 | 1 |

Nearly every `degraded` of the first row named a voter that was "catching up". The few of the third row fit nodes that answer at
different moments, so that one names a voter which another has already dropped, and the second look removed them.
The last `waiting` was a handover seen at both looks, and the second look's finding now counts for that too; we did not measure again.

A restarted node gets no grace until it has been ready once. Its copies really were missing, and a rolling upgrade waits for them.
Nor does a copy that is cut off from its majority: a first version gave it the grace too, and a test that expects such a node to be
unready at once rightly failed.

A rebuild still flashed `waiting`, because a handover counted as one only with every voter present, and the dead node is a voter until its copy
is replaced. Asking only for a majority would hide a primary that dies just after a handover. So a voter may be missing if it has been silent for
longer than a failover takes, and the shard is then `degraded`.

## A grace alone was not enough

We took the failures at a peak to be short lapses. To check, we polled `/readyz` on three nodes that shared one core, while `lately bench`
imported its history as fast as they took it. There the secondaries stay behind for as long as the import lasts.

| version | polls | 503 |
| --- | --- | --- |
| the first release | 2,067 | 1,973 |
| a grace of five seconds | 1,962 | 1,753 |
| a copy that keeps applying is well | 1,212 | 0 |

A copy that has used up its grace, as after a long freeze, must catch up wholly before its node is ready again.
