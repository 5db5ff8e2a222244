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

## A later check: commits before serving, overlapping schemas and new objects

**Result.** Another tester who wrote none of the code repeated the check at f72e3173, 83a6b028 and 3cd89f2c. The 22 runs had 1,270,666 calls, and 1,577 faults and changes of the schema.
They showed no lost or doubled event, no stale answer and no hang. No rule was loosened, and every alarm is listed below.

Since the check above, every elected primary commits before it serves, tails' quorums are sets of bits, an entry's batches are applied as one, [two schemas overlap](overlapping-schemas.md), and [chores give way](chores-give-way.md). So these were added:

- **Faults inside a change of the schema.** A node dies, alone or with every sender, up to 1.3 s after `lately schema apply` has begun. Most of those changes only add an object. An added object's complete answers must equal the entity's items.
- **Deaths during loss.** The same, while every machine loses 2 to 30% of its datagrams.
- **Counters by a field, counters with `at` and sets of lists.** Each answer is worked out anew from the items that the same reply lists. Some of these objects move to the disk and back.
- **A bot** sends one key 1,000 or 2,000 events a second, nine in ten with a new group. Two clients also race checks with `over` a counter's groups.
- **Busy nodes.** Three nodes of two cores get 8,000 further checks a second. In the last such run, most samples showed both loops of a node bound to cores.

These figures are of the eight runs at 3cd89f2c, one of which was an upgrade from a680ff8b. They had 472,878 calls. No single failure stopped a shard's writes for over 1.7 s. The machine was the same Intel Xeon, with load averages of up to 110 over the three rounds.

| Rule | Judged | Broken |
| --- | --- | --- |
| An acknowledged event is there at the end. | 218,022 | 0 |
| No ID counts twice. | 499,908 | 0 |
| An answer has every acknowledged write, or all that its staleness says. | 499,908 | 0 |
| No primary answers from an earlier epoch or position. | 458,492 | 0 |
| An event that is too late or too early is rejected, and those limits are exact. | 8,817 | 0 |
| An event that is sent once gets no `duplicate`. | 286,385 | 0 |
| Of the calls with one event of one entity, at most one gets `saved`. | 13,750 | 0 |
| A pending update is saved, unless two machines lose their memory. For 549, the Go sender died before its result. | 145,530 | 0 |
| An unflagged check that saves counts every earlier pending event. | 228,603 | 0 |
| Of two unflagged racing checks, one counts the other. | 181,673 | 0 |
| A value of a new kind, or of an added object, agrees with the items. | 1,013,886 | 0 |
| A bot's counter goes on counting its groups, and is incomplete only when it is full. | 5,445 | 0 |
| The k-th trusted sum over an account's groups is at least k, and has no event twice. | 16,697 | 0 |

**Can it fail?** Ten ways of spoiling a record each broke 1 to 14 rules. With wrong oracles, groups, `at`, lists and the sums over groups all raised alarms. The bot's rules were not spoilt.
Taking 1 off some sums over groups raised none, since a second hop sees the rest of its burst. Taking 8 off did.

### Its alarms

| Alarm | Where | Cause |
| --- | --- | --- |
| An answer counted its excluded event, with no fault at that time. | Three answers, in the two busy runs and one upgrade | A secondary answered for a primary that was short of CPU, and had the event already. Only a primary keeps the first answer. They were flagged `own_event`, as the manual says. |
| An incomplete answer had no cause. | Once, on 15 nodes | A check's event had been given up, and other values under its ID were just being saved. The answer did lack that event. |
| A first sighting bridged a pause of 8.4 s, with a `keep` of 8 s and buckets of 1 s. | Once | Both events were pending, and the second lay on a bucket's very edge. The read joins pending sightings that the shard's last stamp hasn't expired. It needs a `keep` of a few minutes at most, and [is fixed](bugs/a-pending-first-sighting-bridges-a-pause.md). |
| Events were rejected as `invalid`. | The first run with the new objects | The load asked about absent objects in checks that save. It now does so only in reads. |
| An unsaved event before the window wasn't flagged. | Upgrades | The senders were of a680ff8b. |
| Stand-ins answered with no fault. | The first second of one upgrade | Nodes of a680ff8b were electing primaries after their start. |
| Up to 5 of 12 shards flagged nearly every check for 40 s after a handover. | Upgrades | Changes of the schema under rules 6: see below. |

**Don't change the schema during an upgrade.** In short runs with a change every two seconds, handovers flagged three to five shards with `may_miss_concurrent`. That was so for 5242fe46, for 83a6b028, and for a rolling restart from a680ff8b to itself.
Without the changes, none of the three flagged a whole shard. No answer was wrong. [The cause](bugs/a-schema-change-during-an-upgrade-flags-shards.md) is in a680ff8b.

**Not judged:** the times of checks and acknowledgements; which checks an overload refuses; that a change which only adds fails no check; an added object in a check that saves; erasures of groups; delayed or reordered packets;
wrong clocks; imports, top-ups, streams, tables, doubling, shadow values, recoveries and regions; and the Python and Java clients.
