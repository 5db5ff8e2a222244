# Checking the tail from outside

**Result.** A tester who wrote none of [the tail](the-tail.md) or [the outbox](one-outbox.md) recorded what clients sent and got under faults, and checked that against the
[guarantees](../docs/guarantees.md). No acknowledged event was lost or doubled, no answer was stale, and no `pending` event was lost unless two machines lost their memory, which marked its shard.
Three bugs showed, two of them in the upgrade. One goal was missed: a shard could stay flagged for 40 s after its primary died with a refused event. [A filter now narrows that flag](bugs/a-floods-flag-outlasts-a-failover.md) to about the refused entities.

## The method

The load and the checker share no code with `lately verify`, and aren't in this repository. Each node and client is a process with a network namespace and a boot ID of its own.
Two Go clients, a gateway's caller and a caller of the nodes' HTTP make about 500 calls a second in all: records, retries, conflicts, bursts on one card, and checks in every mode.
Some runs add events that must be refused, or 1,000 to 15,000 further calls a second. Every answer lists its events, so the checker knows just what it counted. An audit of every key ends the run, mostly after 42 s, so that late marks show.

Machines and zones die together with the Go clients and the gateway, also during moves, handovers and changes of the schema. The other faults are freezes, cuts, lost packets, slow, old and empty disks, reboots,
and the end of every process. Upgrades begin with a680ff8b's nodes and clients, and have a crash before, during, at or after the switch. All ran on five cores of a busy machine, so the times say little.

About 60 rules come from the five promises and the one about bursts. These are the tail's:

| Rule | Excused | Judged in the last runs | Broken |
| --- | --- | --- | --- |
| A shard is marked only after two of its machines lost their memory together. | | 12 marks | 0 |
| A `pending` update is saved. | Two such machines. The shard must then be marked, as it was for all 69 that were lost. | 75,627 | 0 |
| An unflagged check that saves after counts every earlier `pending` event. | | 80,088 | 0 |
| A new primary has saved every `pending` event before it serves. | 10 answers after all nodes were killed. | 204,404 | 0 |
| No flag outlasts the election, unless the key has an unsaved `unknown` attempt. | Within 41 s of a second failure, or of an attempt on the shard that is never saved: 99 of 41,584 were flagged. | 15,611 | 0 |
| An `unknown` event that a copy has counted ends saved or marked. | That copy's process ended: 13 of 1,925 were lost. | 678 | 0 |

The last runs were eight, at 14a48fb7, 5c5fd844 and 552cce72: two on three nodes, two on five, one on 15, and three upgrades. They had 241,567 calls and 244 faults and changes of the schema, and no single failure stopped a shard's writes for over 2 s.
The 34 runs before them had 960,860 calls and 632 faults, and lost no more. Beside those, 26 power cuts on a file system that drops unsynced sectors lost none of 128,405 saved events.

## Can it fail?

Five ways of spoiling a record each broke rules. A build that never marks broke six after one power cut. A build whose new primary ignores the tails lost 144 `pending` updates when every process was killed.

**But that build passed 11 crashes of one machine beside slow disks.** The secondaries already had the log's entries in memory, so the tail was never an event's only trace. Nine crashes under load showed one loss.
So the fault now first drops the packets of the machine's busiest connection to each peer. That often stops the log while tails still pass, and four such crashes lost 65 updates. Most of the last runs' crashes with senders begin so.

## What it found

- [An upgrade that goes on after one crash marks whole shards](bugs/an-upgrade-after-one-crash-marks-shards.md).
- [An old primary's roll call closes a new node's connections](bugs/an-old-primarys-roll-call-closes-a-new-nodes-connections.md).
- A primary that had just refused an event had its successor flag the whole shard for 40 s, though the event was saved within a second. It now names such events in its vote.
  One that dies can't, so the flag remains in that case, and passes through handovers. Changes of the schema and events at the limits of time cause such refusals.
- Until the switch to rules 7, killing every process marks every shard, even if the Go clients live. Upgraded nodes call no roll, so this stays.
- An answer that a primary gives again after a lost reply has the position 0. The manual now says so.

After every process was killed beside 15,000 calls a second, writes once stopped for 14 s, while the machine's load average was near 180. On a calmer machine, with a shorter log, that took 3.9 s and marked nothing. a680ff8b took 5.6 s, and marked 11 of 12 shards.
