# One noun for what an answer may lack

**Decision.** Every doubt has a code, a source and a period, and the status lists each open gap with its cure. A stream may declare its events. A bad record's mark names its event, so that a correction ends it. Streams that carry all events end the marks that name none.

## The problem

A reply that isn't trusted sends a payment to the fallback, so a broad flag is an outage. Three things made flags broad or long:

- A shard knew nothing of what a stream carries. So one broken record in a topic of chargebacks, or 70 s without its consumer, flagged every value of every check. After the broken record, the status ended with "Every shard serves, with all its copies."
- A dead letter's mark named no event, so [its correction ended nothing](bugs/a-dead-letter-flags-whole-windows.md).
- An answer had four bits for its reason, and all sixteen values were taken. One sentence stood for five causes in streams, and named no stream.

## What it gains

Three nodes with 12 shards ran on an Intel Xeon (family 6, model 207) that was shared with other work. The traffic was the main job's mix for 200,000 accounts. Every event went through a topic, and each payment also came with its check, over HTTP, saving after.
The figures are counts of checks with an incomplete value, from one run each. [The patch](../experiments/gap-shares.patch) has the program. *Before* is `0f202fb8`, and *after* is `7cb9dbfb`.

| Trouble | Checks a second | Before | After |
| --- | --- | --- | --- |
| The consumer of a topic of chargebacks is stopped for over a minute | 150 | 1,484 of 1,484, in all 12 values | 0 of 1,435 |
| That topic has one record of broken JSON | 150 | 1,476 of 1,476, in all 12 values | 0 of 1,468 |
| One event in 10,000 is a payment with an invalid amount, and is corrected 10 s later: while they come | 450 | 17.9% | 6.9% |
| The same, 30 to 60 s after the last of 30 corrections | 450 | 19.2% | 0 of 13,768 |
| The amount is a string that is too long instead: while they come | 450 | 23.4% | 0.25% |
| The same, after the last correction | 450 | 27.7% | 0 of 13,617 |
| All nodes and the consumer are killed, and lose their disk marks: time from the restart until no check is flagged | 30 | 11 min 5 s | 6 min 6 s |

In the first two rows a second check, of the card's chargebacks, was flagged both times. After the other runs, each card's attempts and spend were compared with what was sent: of 45,913, 45,371 and 9,798 cards, none was flagged or wrong.
The first gain is the declaration's alone, and the second the marks' by name.

The shares before are higher than in [earlier runs](marks-of-missing-events.md#dead-letters-flag-busy-entities), since here every bad event is a payment, and flags its merchant. Those that remain while bad records come are true: an event is missing for 10 s.

**A healthy check's cost.** In `BenchmarkWorkload` under cachegrind, the four functions that changed on a read's way run about 20 more instructions for a check. On quiet cores, five alternating runs took 4,421 to 4,653 ns a check before, and 4,498 to 4,766 after, each 0.4 to 3.8% longer than its partner.
The instructions explain a twentieth of that. The rest may be the layout of code or data, which wasn't looked into. An update's time didn't change. An `Answer` grew from 256 to 264 bytes.

## The targets

The first three results are from the table above.

| Trouble | Target | Result |
| --- | --- | --- |
| An unreadable record, or a stopped consumer, in a topic of chargebacks | Only values that count chargebacks are flagged | Met, if the stream declares its events |
| One dead letter or bad field in 10,000 events, each corrected | Under 0.1% of checks, a minute after the correction | Met: none of over 13,000. While they still come, 6.9% and 0.25% |
| Every node is killed, and the topic has all events | Complete with no operator, soon after the consumers catch up | No operator, but 6 minutes after the restart, since a record may be 5 minutes late |
| Events read to end a gap of six minutes | At most 20 minutes' | Met: 14.4 minutes' from a topic, for a gap of seven. Files would need 8 minutes' |

The last is from one run on the same machine and cluster, at 100 checks and 670 events a second, with [this program](../experiments/gap-healing.patch). Each event was sent live once, and was also written to an imitated topic of four partitions that no consumer read.
All nodes were killed, lost their disk marks, and were started 5 s later. That left a gap of 7 minutes, and 11 minutes on it still flagged 2,037 of 2,037 checks.

The [top-up](reading-a-topic-again.md) that the status printed read 577,554 of the topic's 876,481 records. Its period had 320,631 events, of which the cluster lacked 3,605. It took 2.0 s, and 6.1 s of its own CPU.
Then 0 of 2,036 checks were flagged, and each of 68,218 cards had the right attempts and spend.
At 10 µs a record, the same gap at 400,000 events a second would take about an hour of CPU, by calculation. So it can end within the hour for which the IDs are kept only on many cores, and how well it spreads over more than six was not measured.

## Naming

| Option | Why, or why not |
| --- | --- |
| Codes for the sixteen gaps, with no change on the wire | No source and no period. |
| A client asks for the gaps afterwards | A second round trip in a check's 10 ms, and the gap may have changed. |
| More bytes after a flagged answer, once the cluster has rules 7 | **A wrong guess.** The switch waits only for nodes, so clients of rules 6 go on, and take such an answer for malformed. |
| **The same, if a spare bit of the question asks for it** | Old nodes ignore the bit, and old clients never set it. A complete answer has the same bytes as before. |

The status counts flagged *reads*, and not answers, since nodes count reads already, and counting answers would add work to each healthy one. The counters belong to the node's pool, so they don't fall when a shard moves away.

## Declarations

A declaration lists values of fields, and names no objects, so it stays true as the schema changes. `type=chargeback` alone spares too little: a device's `activity` has no `where`, and would take a chargeback that had a device. So a declaration can also say that a field is never there.

Filtering the objects in the consumer was the first design, and is wrong. An object that is filled later inherits the lacks of its entity type, and would inherit nothing where no object fitted at the time. So each gap keeps the declaration, and a read compares that with its object. A gap's declaration also never changes with the stream's.

A stream's consumers may disagree. Fencing those with another declaration would have them restart each other in turn. Instead a shard drops a declaration that an update disproves, which costs one lookup for each input of a declared stream.

A shard kept one proved time for all streams, which stands still while any is behind. With it, a stream that had been down for over four minutes would have made the others look behind too. So each stream now has its own.

`stream_lag_ms` is still the slowest stream's. Narrowing it would add work to every read.

## Corrections

The marks by name are a tier in front of [the three that there were](marks-of-missing-events.md). Whatever is hard, such as expiry, a repair of a part or a flood, first folds a mark into those, so their rules stay in one place. The existing list of events was no fit: its marks flag all of an entity's objects, and it displaces the busiest entities first, whose flags cost the most.

A shard passes over a mark whose ID the entity has, so the order of a record and its correction doesn't matter. An update of a row is the exception, since its ID may be that of the row's earlier event.

A bad field is harder, since its event is saved, and the correction has other values under a known ID.

| Option | Why, or why not |
| --- | --- |
| Reject the first record whole | A shopper could then switch off a check's rules with one long string. |
| Take any second version for the objects that lack the first | Other objects would keep the first version's values, with no flag. |
| **Take it if every object that has the first would get the same again** | The mark keeps a hash of those inputs. Anything else is a conflict, as before. |

An entity that lacks nothing must still know of the unknown value, or it would call the correction a conflict, and the consumer would flag it. So every update of such an event now has the mask of omitted objects, even if that is empty.

At first a sequence kept its partial item, and stayed flagged. By arithmetic that alone would flag up to 0.5% of checks, since an account's last 50 actions hold a bad one that often. So a correction now rebuilds the sequence, as an erasure does, unless that is long or on disk.
The test for "on disk" nearly used the running schema, which differs between copies while an object returns to memory.

## Streams that end gaps

Streams already ended the mark of lost pending events, if all that were registered carried all events. But nothing showed that all were registered. The operator now states that once, with `lately vouch --streams`.

The wait was 10 minutes past the mark. Half of that allows for producers' timestamps, on which a proved time doesn't rest, so it is now 5. What is left is the lateness that a producer is allowed: an event that was pending at the crash may still be on its way to the topic.
The mark also runs until a minute after the restart, and not the crash, which accounts for the sixth minute.

A mark that names its event is never ended by the streams' passing. It would have ended when the event came, so its presence shows that the streams lack it.

A span of given-up events looks like one of dead letters, which no reading on can end. Consumers of rules 7 report theirs by another command, and say so in each command. The shard keeps the periods in which a span may be a dead letter's: those of folded marks, and all the time in which an older consumer ran.

That missed [two marks of events that may count twice](bugs/streams-end-the-flag-of-a-doubled-event.md), which an independent tester found. Their periods are now kept too.

## Not done

- An invalid record that reuses a saved event's ID for another event flags nothing, since it looks like one whose correction came first. A valid one is a conflict, and is flagged.
- A correction doesn't end the flag of an unreadable key. Every shard has that flag, and only one sees the correction.
- The ledger keeps a corrected bad field's first fingerprint, so a fill from an export with the corrected row is refused. To swap the fingerprints would refuse an export with the first row instead.
- A repair still widens a gap to whole buckets. A [top-up](top-ups.md) doesn't, but it can only add events, and only for an hour.
- No shard can list the doubts that a repair leaves of single entities without walking all its notes. The status lists them only while they flag reads.
