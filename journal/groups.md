# Counters by a field

**Decision.** A counter with `by` is a sequence with one item for each group, and each item holds an ordinary counter's table. [The manual](../docs/groups.md) has its use.

## The problem

Totals by country, the commonest value and quantiles came only from reducing a sequence, which holds at most 10,000 rows. When we tried Lately as a fraud team would, a merchant's percentile with `limit: 1000` made 31% of all checks untrusted, for good: the
merchants that are in most checks are the ones that pass any limit. An entity with a key of two fields gives one group's total, but can't list the groups.

## The layouts that we weighed

Only the first was built. The figures for the others are estimates from the costs of the same structures elsewhere in the engine.

| Layout | Write | Read of 250 groups and 30 buckets | Why not |
| --- | --- | --- | --- |
| **An item for each group, holding its buckets** | a scan of the groups, the latest first | 250 rows | |
| An item for each bucket and group | a scan of one bucket | 7,500 rows to hash and merge, so over 150 µs | That is a large read, and the largest merchants would fill the lane for those. An item would also have only its bucket's time, so an erasure could not tell a key that had returned. |
| A hidden entity for each group, and a set that lists them | one more lookup | 250 lookups, each a cache miss or a page | Placement, doubling, data files and erasure all assume that an entity is one record. |
| A new kind of tree, ordered by group and then bucket | a descent | 250 rows | Expiry, the sweep, snapshots and the search for erased keys would each need a fourth case. |
| A sketch, such as space-saving or a t-digest | constant | small | No answer would be exact, a repair could take nothing out, and copies would have to agree on its order of events. |

The chosen one needs no new section, command, flag or job. A full counter uses a set's overflow mark and its `max_members` flag.

## Choices within it

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a full counter do? | It refuses new groups, and flags the windows that reach one. | Evicting the oldest, as a set's list does, lets a bot push out the true groups, whose totals then start again. |
| When are a group's old buckets dropped? | When the group is written. | The sweep would have to rebuild items, and copies that sweep at different moments would differ in their bytes. |
| How do they stay dropped when `keep` is raised? | Each item has its era, in two bytes. | Without that, a fill would add to buckets that had expired but were still there. |
| What time does a row have? | The window's start. | The group's last event is unknown for a window with an end, and after a repair. So the settings that need times are refused. |
| Does a quantile weigh the groups by itself? | No: `weight: count` says so, and leaving it out is refused if `of` is the group. | Weighing always would make the median of the groups' own counts mean something else. |
| What does an erasure leave? | One group without a value. | Dropping the group would make the total over all groups short. |
| A mean by group? | Refused, with the advice to divide. | Its hidden parts would each hold every value again. |

## Measurements

[Performance](../docs/interfaces-speed.md#counters-by-a-field) has the costs. A write to a busy group takes under 1 µs whatever the size, because it moves the group to the end, where the search begins. A bot's refused group costs 11 ns for each group that is held, and no memory.
A read takes 130 to 190 ns a group, of which adding up its 30 buckets is about a tenth. The rest is spread over parsing the item, encoding its row and decoding that for the reduction. Filling the reduction's batch directly would save perhaps a third.

## The main job

`internal/proof/roundbench` ran with and without groups, `at`, times and lists, on an Intel Xeon, family 6 model 207. Run one after the other, its figure drifted from 59 to 93 µs a check within a minute, which hid everything.
So four copies of each ran at once on eight cores, and swapped cores for each of eight rounds. The new build took 0.985 to 1.028 times as long, and 1.006 on average, with a standard error of 0.006. That can't tell no cost from 1%.
A schema without these pays a branch for each question, each item that is written or checked, each object that is encoded, and each field that is converted.

## What went wrong

- A [split](repairing-an-open-bucket.md) finds a group's notes by its value, and an erasure changes that. The first draft therefore ignored the notes after any erasure on the shard. The property test of history showed that the advised second repair
  then cut through the open bucket again, as it would in any cluster that erases daily. Now a redaction moves the notes with their buckets. An entity's own erasure reads no file and can't list its groups, so it raises a count that is part of its notes' keys.
- The first design blanked a group only if its last event was before the cutoff. A customer who paid again during the erasure would have kept 30 days of totals under their key. The buckets that end before the cutoff then moved to the group without a value,
  which [still left the cutoff's own](bugs/a-returning-key-keeps-its-erased-totals.md).

## Left open

- A search is linear. With values of 1,000 bytes, a full counter costs a bot's write 32 µs, against about 0.5 for an ordinary update. An index by hash would need a second tree, as a set has.
- Several questions with the same window each add the groups up again.
