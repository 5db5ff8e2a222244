# Checking the seventh release's promises from outside

**Result.** A tester who wrote none of the product listed what the brief and the manual promise, recorded clients' calls under load and faults on 3, 5 and 15 nodes, and judged each record.
No acknowledged event was lost or doubled, and no unflagged answer was too low. [Earlier records](checking-quick-elections-from-outside.md) had left out tables, switches of regions, top-ups, streams, shadow values and the log of decisions, and these have them.
Three bugs showed, which the tester then mended:

- [A restarted node flagged every shard after a sealed switch](bugs/a-restarted-node-flags-a-sealed-switch.md).
- [A check that saved first counted a stream's refused batch](bugs/a-check-that-saves-first-counts-a-refused-stream.md).
- [A write that outwaited another primary was a duplicate](bugs/a-write-that-outwaits-a-primary-is-a-duplicate.md), in a fresh seed of the simulator.

## The method

The load and the checker are those of the earlier checks, and aren't in this repository. The load uses the public Go client, HTTP and the command line. The checker shares no code with the product or with `lately verify`.
Each process has a network namespace and a boot ID. Two Go clients, a gateway's caller and a caller of the nodes' HTTP make 300 to 600 calls a second in all: records, retries, conflicts, bursts on one card, and checks in every mode.
Every answer lists its events, so the checker knows just what it counted. An audit of every key ends each run. A power cut drops the unsynced sectors of a file system in memory.

| Feature | Load | Faults of its own |
| --- | --- | --- |
| Tables | The ordinary events also set and delete rows, so those meet the same retries and races. Two tables get one load of 30,000 rows after another, with and without `--replace`, over a thin link. | Loads are interrupted or killed, or have a bad row. Nodes fail, and the schema changes, in the middle of them. |
| A sealed switch | Two sets of machines take turns as the standby. Some runs double the shards each time, up to 48. | A node of each region is killed within the first 2.2 s, and may return. So are all senders, or `lately promote`. |
| Streams and alerts | A topic has events of the same cards, some of them twice or also in a live check. | Consumers are killed, paused or stopped for over a minute, alone and with a node. |
| Top-ups | After a power cut, or the loss of a region, the load and the faults go on for seven minutes. A script then does what the status says. | The top-up gets a wrong count, and is then killed at ever later moments, beside dying nodes. The lost region is only frozen, and runs again after the promotion. |
| Shadow values and decisions | Each named check has four shadow values: a twin, one of another shard, one that is cut off and one that overflows. | Gateways are killed and stopped. |

## The promises

The counts are of the last round, at 38a25c4c, after the last change to the product: 13 runs with 1,074,839 calls. [Scenarios](../docs/scenarios.md#an-independent-record) has them by size.
They had 22 sealed switches, a lost region, two top-ups, and 139 loads, of which 66 were interrupted and 11 had a bad row. The machine was an Intel Xeon (family 6, model 207), with load averages of 44 to 122 on its 32 cores.

| Promise | Rule | Judged | Broken |
| --- | --- | --- | --- |
| [Saved means durable](../docs/guarantees.md#1-saved-means-durable) | An acknowledged event is there at the end. | 530,481 | 0 |
| | What a plain answer, or a check that saves first, has counted stays. | 447,326 | 0 |
| [Once](../docs/guarantees.md#2-once) | No ID counts twice, in any object. | 820,052 | 0 |
| | A retry of a saved event gets `duplicate`, and a first try never does. | 714,885 | 0 |
| | Of two conflicting events, only the stored one is acknowledged. | 9,257 | 0 |
| [Fresh](../docs/guarantees.md#3-fresh) | An answer has every acknowledged write, or all that its staleness of at most 2 s says. | 724,350 | 0 |
| | It has all that a primary has shown. | 684,559 | 0 |
| | An entity's counters, sets, sightings, groups and counters with `at` agree with its items. | 982,947 | 0 |
| [Fenced](../docs/guarantees.md#4-fenced) | An epoch has one primary, and none answers from an earlier epoch or position. | 1,359,168 | 0 |
| | After one failure or a switch, a shard takes writes again within 10 s. | 374,558 | 0 |
| | Each event gets a result, and each call ends by its timeout and a second. | 1,102,399 | 0 |
| [Late is explicit](../docs/guarantees.md#5-late-is-explicit) | A late or early event is rejected, and the limits are exact. | 8,404 | 0 |
| [Saving after](../docs/saving-after.md) | Of two unflagged racing checks, one counts the other. | 156,981 | 0 |
| | An unflagged check counts every earlier pending event. | 204,957 | 0 |
| | A pending event is saved, unless two machines lose their memory. It is then saved or flagged. | 569,651 | 0 |
| [Flags](../docs/gaps.md) | A reply is trusted just if no value has a flag. | 572,518 | 0 |
| | An incomplete answer has a cause, and no flag outlasts its fault. | 310,018 | 33 |
| [Erasure](../docs/erasure.md) | No later answer has an erased event, and no other event goes. | 34,350 | 0 |
| [Tables](../docs/tables.md) | R1 to R3: a row is the newest version among the answer's events and the loads, and never goes back. | 198,234 | 0 |
| | R4: a key that an interrupted or first load hasn't reached is incomplete. | 10,952 | 0 |
| | R5: nothing else flags a table. | 198,234 | 0 |
| | R6, R7: a bad file is refused, and a good load outlasts a failure. | 12 | 0 |
| [A switch](../docs/standby.md), [doubling](../docs/doubling.md) | W1, W2: no replaced region answers once its successor has, and a seal leaves no gap. All rules above hold through it. | 140,174 | 0 |
| | W0, W3 to W6: a standby catches up, a promotion succeeds, the old nodes stop, and the status has no gap. | 94 | 0 |
| [Streams](../docs/kafka.md) | K1, K2: an answer has every record that is older than its lag, and in the end all. | 508,530 | 0 |
| | K3, K4, K8: a lag of a minute flags answers, no good record is a dead letter, and the stream catches up. | 155,313 | 0 |
| [Alerts](../docs/alerts.md) | K5 to K7: a record that meets the condition has an alert with its ID, which counts the earlier records and no later ones. | 9,222 | 0 |
| [Top-ups, and streams that end a gap](../docs/gaps.md#topping-up-a-gap) | U0, U1, U3: the gap ends as the status says, and not with a wrong count. | 173,492 | 0 |
| | U2: before, during and after that, a complete answer has every event that was pending. | 292,115 | 0 |
| [Shadow values](../docs/shadow.md) | H1 to H4: they are apart, equal their twins, and their doubts don't touch the reply's. | 26,824 | 0 |
| [Decisions](../docs/decisions.md) | L1 to L5: each named check has one whole line, or one call of the hook, with the reply that its caller got. | 15,343 | 0 |

### The last round's alarms

There were 107, in three runs: the 33 above, and 74 of two rules about times. None was a wrong value, and no rule was changed for them.

| Alarms | Run | Cause |
| --- | --- | --- |
| 92 | Power cuts on 3 nodes | The rules allow 3 s after a power cut, which the manual doesn't promise, and three of ten recoveries took 3.8 to 6.2 s at a load average of about 90. In that time 67 checks failed, and 7 were answered by stand-ins. 18 answers of that run counted their excluded event, and were flagged. The same seed raised none of these at a load average of 25 to 60. |
| 14 | A stream on 5 nodes | **This is the price of the second mend above.** In 34 changes of the schema, 16 of 1,381 checks that save first and exclude their event were flagged `own_event`. The flag is true, and the manual now names the case. |
| 1 | Alerts on 5 nodes | A check retried an event that its sender had given up, and was incomplete until that event was saved, as the manual says. |

That repeat of the seed raised one alarm of its own, which was the checker's: it had compared a card's shadow value with the device's count, since the disk was late for the card.

Three runs at 3d0288e3 had counters by a field, `at`, a bot's groups and 3,000 further checks a second, with deaths inside changes of the schema. They had 179,655 calls, and raised no alarm.

## What isn't judged

- **Times:** those of checks and acknowledgements, and the brief's three failures at scale. [Scenarios](../docs/scenarios.md) has them.
- **Overloads:** which calls are refused first, and the decisions that a full log drops.
- **Faults:** wrong or frozen clocks, delayed or reordered packets, a slow or damaged archive, and a release of a seal. The simulator and the end-to-end tests have most of these.
- **Commands:** imports, fills, repairs, restores, `recover` and replay. An erasure ran beside neither tables nor groups.
- **Streams:** dead letters, late records, `--carries`, mirrors, change records, and Kafka itself.
- The `extend` right, a log of decisions in a topic, and the Python and Java clients.

## Can it fail?

Each new rule raised alarms on a spoilt record, but for K8, W3 and W5, which did on real ones.

| The record was spoilt so | Alarms, by rule |
| --- | --- |
| An interrupted or bad load seems to have ended well, or a good one to have failed. | R2 927, R5 2,533, R6 5, R7 15 |
| One answer in 20 has its key's first row again. | R1 183, R2 179, R3 80, R4 3 |
| A deleted row is back. | R1 3,552 |
| The tables' flags are inverted. | R4 517, R5 25,283 |
| Shadow values are off by one, lose a doubt, or join the reply. | H1 234, H2 234, H3 194, H4 198 |
| Lines of the log are missing, doubled, cut or changed. | L1 35, L2 21, L3 97, L4 35, L5 66 |
| A stream's lag is understated, or is over a minute. Records are missing at the end. | K1 3,200, K3 7,226, K2 61 |
| Alerts are missing, misnamed or one too low, and there is a dead letter. | K4 1, K5 84, K6 31, K7 17 |
| The old region answers after the new one, which has a gap. | W1 931, W2 984 |
| A gap's flags are taken away, and its cure seems to have come 30 s earlier. | U1 5,465, U2 174 |

The rules that the script judges by a command's exit or output (U0, U3, W0, W4, W6) were only spoilt by marking them as failed.

At first a power cut lost no pending event, since each primary synced its entry within 5 ms, so the top-up had nothing to add. The fault now slows the syncs just before the cut. Even so a run loses only a few.

## Alarms that were no bugs

The runs before the last round, at the commits from 7df92d39 to 58aef5b7, had about 3 million calls, and 3,200 faults and changes. Each of their alarms was traced in its record. A rule was loosened only in these cases:

| Alarm | What the manual says |
| --- | --- |
| An interrupted load's flag ended while the next load was still running. | Keys have their earlier rows, unflagged, while a later load runs. It now says that this holds after an interrupted one too. |
| A table that takes events was incomplete during its first load. | Any first load does that. |
| A retry that saved first got `saved` through a switch, where the event had been saved before. | It does if the shard can't tell which call saved the event. It counted once. |
| A gateway that had just started logged no line for the calls that it refused. | It didn't say so, and now does. |
| A secondary counted an excluded event, with no fault at that time, in checks of 10 ms. | Only the primary keeps a first answer. They were flagged `own_event`. |
| An answer that counted its own event was incomplete. | Its sender had given that event up meanwhile. |
| In a lost region's gap, an answer named `own_event` as its cause. | A value names only one of its causes. |
| A first sighting bridged a pause between two events that were stamped a minute ahead. | Those count from their arrival. |
| First sightings were incomplete beside a stream, and after a top-up. | The code is `first_seen`. **The flag is broader than it need be:** the sighting had expired only for a set with a `keep` of 8 s, and it flagged every set of every entity in the shard, until a repair of all events. |

These were mended in the harness, or were left as they are:

- **A killed load seemed unflagged for 5.4 s,** where the manual says 5. Its thin link was still sending. The record now waits for that.
- **Two consumers never formed their group again,** for the 100 s that were left of a run. Answers were incomplete, as promised. The imitation of Kafka starts a rebalance's deadline anew with each member that joins,
  and the two gave up and joined in turn every 14 s. We believe that Kafka keeps the deadline, and changed the harness's copy to do so. That is not tried against Kafka.
- **Streams didn't end a power cut's gap,** since they had begun 13 s before it, and a gap reaches 5 minutes back. They now start earlier.
- **Other work starved one round,** with a load average of up to 205 on 32 cores. In 7 of its 13 runs, calls outlasted their timeouts by over a second, secondaries stood in with no fault, or a flag came with none. After power cuts in one of them, events waited for up to 11.5 s.
  The guarantees exclude a starved cluster, so no rule was changed. With the same seed and a third of that load, that run broke none.

One first sighting also bridged a pause between pending events, on 15 nodes at the starting commit. That was a known bug, and has since been mended.

## The project's own tools

[Scenarios](../docs/scenarios.md#the-promises-under-faults) has three runs of `lately verify`, and a batch of the simulator's seeds.
A second batch of 7,500 seeds, from 72,000,001 at 3d0288e3, broke no rule.
With `--parallel 1`, one cluster gets all 52 faults. Once all of its nodes have rebooted, its shards are flagged for the rest of the run, so the promise about `pending` events was judged only 0, 178 and 2 times.
