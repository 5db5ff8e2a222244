# `recover` gave up nodes that it could reach, and their later events vanished without a flag

State: fixed

**Found by** a code review, and shown by an independent tester. n1 was cut off, n2 and n3 served, and the operator named all three in `--addr`.

**How it showed.** `recover` offered every shard, and made n1 a second primary. When the cut ended, the majority's copies were dropped. All 50 events that they had
acknowledged over a minute after the recovery were missing from complete answers, and the status was healthy.

**Cause.** Only the first address surveyed the cluster, and the command never called the nodes that it gave up. A recovery's loss ended a minute after it, and a
copy of the earlier lineage was dropped without a word.

**Fix.** There are two parts, since the operator may be cut off too.

- The command asks each node that it would give up, at its address in the map and at every `--addr`. If one answers, the command refuses and changes nothing.
- The catalog records when each shard was recovered. A node remembers the last stamp of each log that it has held. If the map shows that a log went on after its
  recovery, the node sends the shard a new command, *extend loss*, which makes that period incomplete until `vouch` and a repair. A node that was removed
  meanwhile does so before it exits.

**Tests.** `TestRecoverRefusesToGiveUpNodesThatItReaches` and `TestEventsSavedBesideARecoveryMakeTheirPeriodIncomplete`, on real processes. The tester's script
expected the command to succeed, so the refusal stops it. The second test has its check, with the command's refusal left out.
An independent tester found that it saved its events so soon that too short an extension could pass, so it waits until the recovery's own loss has ended.
Another change overwrote the file of both tests, and they were missing for a while.

**Cost.** `recover` waits up to 2 s for nodes that are silent. The record and the command need rules 4.

**What remains.** Nothing can stop the second primary during the cut, and until it ends, each side's answers lack the other's events. The note of a dropped log is
kept in memory, so it is lost if all of the log's nodes crash in the moment between dropping it and telling the shard, or if they never return.

**A second check.** An independent review ran the tester's script, which stops at the refusal, and found the two tests as strict.
