# Counting once after the IDs are forgotten

**Decision.** Each shard keeps a ledger: at most 256 spans of event time for each entity type, with a count and two
checksums of the updates that it took in each. A shard takes an old event only if it has forgotten no ID from that time, or
if the sender has compared its file with the ledger, or vouches for it. Import, fill and repair all rest on that comparison.

## The problem

IDs are remembered for ten minutes. After that the first release guessed, from notes that its importer left in the catalog
([the earlier design](import-counts-once.md)). Trying it as a user would found seventeen ways to a wrong number, among them:

- An event that was saved live, and retried after 11 minutes, was told to come by import, and then counted twice. Notes
  knew only of files.
- A file with corrected amounts was "already saved".
- A fill was marked complete from an export that ended 17 hours early. Nothing compared the file with what the cluster had.

They are one fault: the cluster didn't know what it had, so the tool had to keep a second, partial account.

## Options

| option | what it can tell | cost | verdict |
| --- | --- | --- | --- |
| Keep every ID on disk, by event time | everything | about 30 bytes an event on each copy (calculated: 1 TB a day and copy at the target rate), moved and backed up with the shard, and a disk read inside the deterministic apply | no |
| Keep only the periods that were taken | "I can't tell" | a few bytes | safe, but refuses a file that is simply imported again, can't resume a killed import without a journal, and can't prove a fill |
| **Periods with a count and checksums** | "I have exactly these", "I have none of these", "I can't tell" | 64 bytes a span: at most 16 KB for each entity type and shard | built |

The checksums are sums, so they don't depend on the order of arrival or on the road. That one property removed most of the old
importer:

- **No resume logic.** The tool sends each shard's updates in order of time, so a killed import has left spans that equal a
  prefix of its file. Run again, it finds them held. The same test makes an appended file work.
- **A fill has a proof.** The file must have every event that the ledger has from before the object was added. An export that
  starts late, ends early or lacks one event fails that one test. Spans never join across the moment of a schema change, since otherwise
  the span that holds it would go on growing under live traffic, and no export would ever match.
- **`may_count` is exact enough to be useful.** A late event is told so only if its time lies in a span with forgotten IDs.

## Wrong turns

**Fixed slices of time** (calculated). Minutes for a day would take 35 MB on a node of the small benchmark (192 shards, 4 types), a fifth of
its state; hours for a `keep` of 400 days, 235 MB. Merging the two neighbours with the shortest length for their age bounds the
list, and keeps minutes where an outage is likely to be asked about.

**Letting the shard decide for each imported update.** A long unsorted import would meet its own spans after ten minutes, and
refuse itself. On paper I gave spans an owner, then a time of the last foreign write. Each version had a case in which a merge
closed a gap that a running import still needed, so that it was refused halfway. Compare-and-swap is simpler: the tool compares,
and its commands carry the state that they were planned on. The shard refuses them if it has forgotten any ID since, or has taken
updates without IDs, and the tool compares again.

**Joining any two updates of one minute in a span.** The property test found that an import whose reply was lost, in a minute
that it shared with other events, could no longer recognise its own part. Spans now start apart for each writer.

**Merging one pair at a time.** With sparse history nearly every minute opens a span, and each then paid for a pass over all 256:
22% of the time spent applying, in the engine's benchmark. A full ledger now merges a quarter of its pairs at once (3%), and the newest
span is prefetched with the update. What is left is 5% of applying a live update, by the same profile.

**An erasure up to the shard's newest event.** That dropped a card's next event because another card's clock ran ahead. An
entity's own buckets can't tell either, since a bucket may be an hour long. A table of 256 slots now remembers who has events
ahead of the present.

**Trusting each command alone.** A review by hand found six sequences that the property test had not drawn, because its
files were always true, only short:

| sequence | result | now |
| --- | --- | --- |
| a repair removes an event, and an import brings it back within ten minutes | "already saved", since the ID outlived the event | IDs from before a repair prove nothing in its period |
| a fill from a wrong file fails, and one from the right file follows | complete, with the wrong values: the first had sent its rows | a fill is proven before it sends, and sends only what is proven or vouched for |
| a fill brings rows that the cluster never had, and an import brings them again | twice in the filled object | a fill leaves a note, as an import does |
| an export rounds the times of sparse live events | twice, since the rows lay just beside their spans | a span claims the times to which its events round |
| a repair from files that lack a column | the sums were 0, and complete | refused if the period holds anything that needs the column |
| a fill of a new entity type, from an export that lacks events of a later or a dropped type | short, and complete | every type is a witness, and a dropped one takes `--since` |

**Trusting an ID that the tool made.** While the shard remembered IDs, an unknown one meant a new row. But a file that was loaded
with `--skip-bad-rows`, and then with the `--make-ids` that the message advised, gave 4 for 3 events, and an export without IDs counted the last ten minutes
of live traffic twice. Where the IDs of either side come from `--make-ids` or `--id-from`, a known one still means "held", and an unknown
one now means "can't tell". A live copy that came *after* a row with a made ID couldn't be recognised, so `--make-ids` refuses rows that recent.

**Comparing a fill with spans that late events still enter.** Spans don't join across a schema change, but an event that is stamped before the change
and saved after the export still enters one. With 3% of events late, every fill in the first five minutes was refused. Excusing as many missing rows as
there were late events would be wrong: an export with one late event and without one older event has the right count. A list of the late events
has no bound, since every event is "late" for a minute after an entity type is added. So the shard keeps the sum of its last spans as they were at the
change, and the tool leaves out the rows whose IDs were saved since. The other rows must match exactly. My first version let further rows pass, as the
comparison with whole spans does, and the property test then filled a set with a late event's wrong member.

**Assuming that a span holds the earliest rows.** That is what a killed import leaves, but a file that has grown by a row of an earlier second
was refused. The tool now also tries the files' first rows, and sends the rest of such a span in the files' order, so that this import can be killed too.

## First sightings

A first sighting outlives `keep`, but an expired event can't be stored: copies sweep at different moments, and must agree. It can
only extend a row that is alive. So the tool sends expired sightings last, from new to old. Keeping expired sightings as notes, so
that a later import could link up with them, would cost memory for good; instead the shard notices that a link may have been
missed, and flags first sightings.

## What it can't do

A row with a corrected *time* lies in another span. A sample of 256 IDs in the catalog catches a shifted file, but not a few
shifted rows of a large one. Two exports of one period need `--disjoint` once the first one's IDs are forgotten.
