# Checking quick elections from outside

**Result.** A tester who wrote none of [revocable leases](electing-at-once.md), [passed answers](passed-answers.md) or seamless handovers read them for ways in which they break each other, and then judged
records of clients' calls under faults. The records showed no lost or doubled event, no stale answer and no hang. Reading found two holes, which no run on real processes met:

- [A deposed primary's schema entry could overtake pending events](bugs/an-old-schema-entry-overtakes-pending-events.md).
- [A secondary's answer could hide a rollback](bugs/a-quorum-hides-a-rollback.md).

## The method

The load and the checker are those of [the tail's check](checking-the-tail-from-outside.md), and aren't in this repository. They make about 500 calls a second, and judge 74 rules. Each process has a network namespace and a boot ID,
and faults are firewall rules and signals, so clients and nodes use datagrams as they do in production. The next fault comes as soon as the cluster is whole, which gives 30 to 90 a minute, with the changes of the schema.

An election on loopback is over in a few milliseconds, so most runs put the disks on a file system in memory whose syncs take 4 to 8 ms. It also drops unsynced sectors at a reboot. These faults are new:

- pauses of 5 to 100 ms, of one node after another or of a zone;
- cuts of up to 400 ms, one way or both, of UDP, TCP or both;
- a node whose entries stop reaching its peers while its tails still do, and which then dies with the senders;
- a pause or a crash of either side of a handover, and of a successor around its election;
- a power cut of a candidate, its voter or both, 12 to 50 ms after their primary has paused.

Three rules were made stricter first. Only two machines' loss of memory excuses a pending event that isn't saved, whatever the schema does. An incomplete shard needs that fault, the cause `pending_lost` and the primary's log line.
The position 0 needs a check that excludes its event, and that saves first or has met a fault.

## Figures

Four more runs were at c524c5b8: on 3, 5 and 15 nodes, and one with power cuts of all three. They had 228,211 calls, and 302 faults and changes of the schema. No single failure stopped a shard's writes for over 1.8 s. They were repeated at 5047ce98, after the last change to the product, with 239,995 calls and 404 faults and changes, and broke no rule.

| Rule | Judged | Broken |
| --- | --- | --- |
| An acknowledged event is there at the end. | 102,683 | 0 |
| No ID counts twice. | 216,942 | 0 |
| An answer has every acknowledged write, or all that its staleness says. | 216,942 | 0 |
| A pending update is saved, unless two machines lose their memory. | 58,474 | 0 |
| An unflagged check that saves counts every earlier pending event. | 91,331 | 0 |
| Of two unflagged racing checks, one counts the other. | 71,992 | 0 |
| A shard is marked only after two machines have lost their memory together. | 186 | 0 |

The 16 runs before them had 924,657 calls and 1,231 faults, on 3 to 15 nodes. Two were upgrades from a680ff8b. Their alarms are all listed below.

The machine was an Intel Xeon (family 6, model 207) that other work shared, so the times say little.

## Can it fail?

A build whose new primary ignores the tails lost 242 of 7,106 pending updates in 30 crashes, and 379 unflagged answers lacked one. Five ways of spoiling a good record each broke 4 to 16 rules.

## Alarms that were the checker's

Each was traced in its record, and the rule was changed to what the manual says.

| Alarm | Cause |
| --- | --- |
| An incomplete answer had no cause. | The unsaved event of a check was stamped before the window. The last release doesn't flag that. |
| Answers that count their event had the position 0. | A first answer that is given again has all of its check's questions. |
| An erasure never succeeded. | Its key had no events. That is now `not_found`, with the erasure's time. |
| A living sender hadn't saved nine updates. | The fault had killed it, and didn't say so. |
| A flag outlasted a fault by 0.7 s. | Once, a failed write of that card was still unsaved. After power cuts, the nodes were still starting. |

## What else showed

- **An upgrade is a bad time for many faults.** Under rules 6 a new node's doubt about deposits starts again with each election. With a fault a second, and events that are never saved, most shards flagged nearly every check from the first crash, or else the first node's upgrade,
  until the run ended, about 35 s after the switch. With four crashes in 40 s, 4 of 12 shards were marked, as rules 6 demand. Without crashes none was. No answer was wrong.
- **A starved cluster refuses writes for over 10 s,** as the guarantees allow. One run of `lately verify`, with eight clusters at idle priority and a load average of 180, broke that bound in five of them at the same time, for up to 18 s after a single failure.
  The verifier's own timeouts ran up to 4 s over. The same seed on 11 quiet cores held every promise, with refusals of at most 0.4 s. On one shared core, this build and 0f202fb8 both held, with 3.8 and 7.6 s.

## What reading ruled out

| Suspicion | Why it holds |
| --- | --- |
| A deposed primary tells of a duplicate or a conflict. | Only its committed state gives a final verdict. |
| It answers an inspection, or a check that saves first. | The first waits for a confirmation like any read. The second's entry commits only in its epoch, or has been abandoned. |
| It gives its kept answer again. | Abandoning the entry voids that answer. |
| It confirms an old schema. | An apply waits 2 s unless every node has shown the new one. |
| Its uncommitted roster outvotes a successor's holders. | The next winner rescues tails by the roster that it has applied. |
| A new primary that doesn't serve yet ends a tail exchange with a copy of a later epoch. | That copy's fence precedes its reply, in one frame. |
| An overtaken `Forward` hides a gap. | Each names the batch that it follows. |

Not tried on real processes: delayed or reordered packets, since the kernel has no `netem`; wrong or frozen clocks; imports, streams and a sealed switch beside these faults.
