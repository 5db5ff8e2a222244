# Limits that no fix can remove

That the right value can't be found doesn't make a limit, since a program may still refuse or flag. A case is a limit only if all that the program can see is the same as in healthy use, or an operator has stated that it is healthy.
To refuse it is then to refuse healthy use. Someone who wrote none of the arguments has put most entries to that test; those on connectors, on `_id` and on edited decisions have had no second reader.

## Limits

| limit | the healthy case that looks the same |
| --- | --- |
| An ID that returns after `remember_ids`, with a new time, counts again. | A new event. Only the ID differs, and any finite memory forgets some ID. Where the edge lies is [a choice](history-ledger.md), up to 30 days. |
| No call gets `saved`, if that reply is lost. | No server knows that its reply arrived. |
| A false `--force`, `--disjoint`, `--since`, `--events`, `--unique-keys`, `--verbatim`, `--carries-all-events`, `--mirrored-until`, `give-up` or `vouch` gives wrong counts. | A true one. That holds only while each is asked for what the cluster can't check. Some of the [bugs](README.md#bugs) were cases in which it could. |
| After a false `--old-region-is-off` or `--standby-is-off`, two regions serve. | A region that is off. |
| Nodes that `recover` gave up serve while they reach neither a survivor nor the archive. | A majority whose other nodes have died, which must serve. To [their caller](bugs/a-caller-stays-with-given-up-nodes.md), a survivor is just as dead until its first reply, and to wait for that would make every check wait for each dead node. |
| Writes are lost with no sign if every copy and witness that had them is set back, or a disk lies about a sync. | They never happened. It takes fewer faults than was thought: see [one snapshot beside an empty disk](bugs/old-snapshot-beside-empty-disk.md). |
| A write can be lost if a node's [machine is restored with its memory](bugs/a-machine-goes-back-with-its-memory.md), and goes on before a peer tells it. A running caller can [miss that all volumes went back](bugs/a-caller-misses-a-short-rollback.md). | A node, or a shard, that has simply gone on. Witnesses catch the usual cases, and more of them would only shift the odds. |
| A cut-off region that is [frozen together with its caller](bugs/a-frozen-node-revives-a-replaced-region.md) serves after a promotion. | A region in which no time has passed: it has the same memory, clocks and input. Only a call to another region for each check could tell. |
| Most wall clocks must agree. | Clocks that are wrong together look right. A minority is no such case, and [was a bug](bugs/two-wrong-clocks.md). |
| A repair's added rows can hide missing ones. | A correction, which is what a repair is for. A file with fewer rows [is refused](bugs/a-repair-takes-a-short-file.md). |
| A rename goes unnoticed if the field is `--absent`, is `--nullable` and stays as a null, or isn't needed from those records. | A record that rightly has no value, and has a harmless new column. Similar names caught some, and [flagged healthy streams](bugs/an-optional-field-flags-a-healthy-stream.md). `require` catches these. |
| So does one that first writes both columns with unlike values, and then leaves the old one as a null, or unset in Protobuf without deprecating it. | An optional field beside [an unused column](bugs/an-export-with-an-optional-field-is-refused.md), which has [the same bytes](bugs/a-value-moves-to-a-column-that-came-beside-it.md). |
| An update counts as a new event if its connector unwraps it and adds no column or header. A changed primary key does if the export leaves out deletes. | An ordinary event, or an insert. |
| A registry that silently leaves contexts out of its list can give another context's schema. | A registry with no other context. |
| Unread records that an unclean election cuts, while no consumer runs and the topic's setting is off, are lost. | A clean change of leader: the brokers keep [no trace of them](bugs/an-unwatched-election-cuts-unread-records.md). |
| Volumes that go back to the moment of a move to a new archive, and start with the former one, serve short answers until they get the true one. | [A reboot](bugs/a-former-archive-confirms-a-snapshot.md) of a cluster that never moved: the same volumes, flags and archive. |
| Nodes that are cut off honour a revoked token, and an empty node that has reached no member honours the first admin token. | A cut with no revocation, through which reads must go on, and [a new cluster](bugs/revoked-tokens-return.md). The revocation names the nodes that it has missed. |
| A [killed load](bugs/a-killed-load-is-unflagged-for-a-minute.md) leaves a table's earlier rows unflagged for 5 seconds. | A running load, whose next beat is on its way. A closed connection could shorten that for a killed process, but not for a lost machine. |
| Without `--rows`, `load --replace` takes [a file that has lost a few whole lines](bugs/a-cut-snapshot-removed-rows.md). Any load takes a file that ends within its last cell, unless the last load's files ended with a line break. | The export of a table that has lost those rows, and one that writes no last line break. |
| An invalid record that reuses a saved event's ID flags nothing. | A bad record whose correction came first. |
| A top-up misses a lost retry whose row has the time of an earlier try that never arrived, if that time [lies before the gap](bugs/a-top-up-counts-a-retry-twice.md). | An event that was never sent. |
| A `TRUNCATE` or a dropped partition for which the connector sends nothing leaves a table's rows. With `acks=1`, a clean election can cut records that nobody has read. | A quiet table, or a quiet producer. |
| A placeholder that the connector has renamed is saved. So is a default in place of a `NULL`, in a record without its envelope and schema. | A row that has that value. |
| With `message.key.columns` and without `REPLICA IDENTITY FULL`, a delete whose default meets the `where` is believed, if no schema names that default and [the row shows no other primary key](bugs/a-records-key-passed-for-the-primary-key.md). | The delete of a whole row, in a table with that primary key. |
| An ordinary event with `database`, `table`, `data`, the `type` `update` or `delete`, and `xid` or `old`, is skipped until `--changes` lists it. | Maxwell's record. |
| A column such as `_id` gives way to the field's own, even if they differ. | A document store's export, whose own ID comes beside the event's. |
| Decisions that come between an editor's reading their file and replacing it are lost. | Lines that were erased on purpose. |
| A writer can test a guess of an erased key. | An honest late event, which must be rejected. |

In these cases Lately does refuse or flag, and can do no better:

| limit | why |
| --- | --- |
| After two failures a shard may wait although two nodes are up. | A rebooted disk can't be told from a snapshot of itself, so [one of the two cases must wait](a-clean-stop-without-a-mark.md). |
| So it does beside a dead node if [another's disk stays full](bugs/a-full-secondary-and-a-dead-primary-stop-a-shard.md) or [its pod is new](bugs/a-new-pod-and-a-dead-peer-stop-a-shard.md), and if [two copies are damaged](bugs/two-damaged-copies-outrun-the-good-one.md) beside one that is far behind. | One good copy of three is no majority. |
| A region that has lost both its standby and its archive stops until `lately release`, or [until one returns](a-sealed-switch.md#the-way-back) if it is sealed. | It can't tell that from a cut behind which the standby is promoted. |
| A shard is [flagged until a repair](bugs/a-second-crash-marks-shards.md) if a sender vanishes with every copy that could hold its pending events, even if none was pending. | A sender that had left an event with those copies leaves the same traces as one that had not. How long a second crash still counts is a choice. |
| A promotion [can't finish an erasure](bugs/a-promotion-without-the-archive-has-part-of-an-erasure.md) whose key it has nowhere, and `vouch` is refused until that is repeated. | Shards keep only hashes. If no shard has any part, nothing is refused: the erasure is lost like any of the last writes, which the vouch is about. |
| A restore brings back what was erased since the backup, [flagged until `vouch`](what-a-restore-undoes.md). | Nothing but the backup outlasts a lost cluster. |
| [Each secondary that stands in](bugs/two-copies-stand-in-at-once.md) lets a limit's worth of a burst through, flagged. | It can't know what a silent primary counted, and to agree on one stand-in is the election that all are waiting for. `read: primary_only` waits instead. |

## Choices

A program could do otherwise here, so the manual states each beside its feature.

| choice | why |
| --- | --- |
| [A new cluster answers 0, complete,](../docs/import.md#going-live-with-history) until its import begins. | It has every event that it has acknowledged. `init` could ask whether history is to come, and flag until it has. |
| After a primary's death, [`exclude_event` may count its own event](bugs/exclude-event-counts-a-dead-primarys-try.md), flagged. | Only the primary keeps the earlier answer. A value that is one too high, with its reason, says more than none. |
| [Two racing calls can both get `saved`.](../docs/guarantees.md#2-once) | A transaction across shards would make every write wait for its slowest shard twice. Each entity counts the event once. |
| If [only one client can't reach a primary](bugs/a-primary-cut-off-from-its-callers.md), its writes there fail for about 4 seconds. | Pings on idle connections would find it sooner, for steady traffic between every client and node. It is within the 10 seconds. |
| With a `keep` under 5 minutes, [one late event flags a set's first sightings](bugs/a-live-event-older-than-keep-loses-a-first-sighting.md). | That keeps the mark to one time for each set. No value is wrong. |
| [While memory is full,](../docs/operations.md#when-memory-runs-out) a bot's new cards shut out honest new ones. | Acknowledged data may not be evicted, and a card says nothing of its sender's intent. The refusals are explicit, and answers say so. |
| [One invalid record that names no entity, in a restore's gap,](bugs/a-restores-gap-closes-without-invalid-records.md) keeps it flagged until a repair. | A schema that was lost with the cluster may have accepted it. The operator could state that there was none. |
| A stream that is behind, and lacks `LogAppendTime`, [saves backdated events](bugs/a-stream-saves-late-events.md) that came late. | They count once, at their own time. Refusing such topics would make no answer better. |
| [Hashes can collide.](../docs/internals/engine.md#odds-of-a-collision) | Whole members and IDs would multiply the memory. |
| Every token's holder [gets the hashes' secret](../docs/security.md#what-is-not-protected). | Clients route and encode with it. |

## Older data

Earlier releases didn't record some facts. [The changelog](../changelog/old-data.md) says what to do.

- A chunk that rules 1 to 3 took is a `duplicate` whatever its values, since they kept [only a digest of its IDs](bugs/a-changed-event-is-a-duplicate.md). A refusal would leave the same counts, and would fail each true repeat.
- An erasure from before rules 5 has no exact cutoff, and no record of where it searched. Repeating it [records that](one-cutoff-for-an-erasure.md#older-erasures).

## Arguments that failed

| it was said that | but |
| --- | --- |
| Nobody can know of `pending` events that die with all their holders. | The roster names their sender, so [the shard is marked](bugs/pending-events-die-with-their-zone.md). |
| With `--make-ids`, equal rows in two commands look like an overlapping export. | The notes tell a rerun from a partial overlap, which [is refused](bugs/made-ids-double-overlapping-files.md). |
| A repair of lost events can't tell an export that lacks some. | It can refuse until `--events` gives their number. |
| A changed key with no place in the log, a change with no `op`, and a number in an unknown context can't be read rightly. | Each [shows that it is ambiguous](bugs/three-ambiguous-records-pass-as-limits.md). |
| A node that is cut off can't hear of a revocation. | The node that revokes [can tell who hasn't](bugs/a-change-of-tokens-returns-before-the-nodes-have-it.md). |
| A machine that is frozen with its clock can't tell. | [Its caller can](bugs/a-frozen-clock-answers-stale.md). If that is frozen too, [its peers could](bugs/two-frozen-machines-agree-on-a-stale-answer.md). |
| A machine that is restored with its memory can't be detected. | [A peer that has heard it since could](bugs/a-machine-goes-back-with-its-memory.md). |
