# Repairing a bucket that is still open

**Decision.** A repair that cuts through an open bucket exits with 1 and starts a *split*: for an hour, shards also record each new event
by the minute, beside its bucket. A second repair, which ends on one of those minutes, resets the bucket to the later minutes' total and
adds the export's events.

## The problem

With `bucket: 1d`, a payment of 1299 was saved as 129900, and 50 minutes later the card paid 1. A repair of the incident's minutes said
"Repaired" and exited with 0. The answer stayed 129901, flagged, until midnight, and no other period helped.

A bucket is one total. The right value is the export's events up to some time, plus the cluster's own events after it. The cluster can't
take the second part out of the total, and no export has it, since events keep coming while the export is made.

## Options

Only the last was built. The others were reasoned about.

| option | against it |
| --- | --- |
| Subtract the wrong events | Nobody has kept them, and a maximum or a set has no subtraction. |
| Read each total now, and later add the truth minus that reading | It works for sums only, and needs an export of exactly the events that had *arrived* at the reading. |
| Replace the bucket if the ledger shows that the export has all of its events | One command, but only on a shard that gets no event during the export. |
| Empty the bucket, and fill it as a new object is filled | Answers are short until the second export arrives. If it never does, true events are lost. |
| Always keep the last minutes apart | Every update would pay for a rare incident. |
| **Keep them apart on request, in notes that answers never read** | Two commands, and more memory for an hour. |

## Details that took a second try

- My first plan kept one total from one instant on. The second repair then had to end at exactly that instant, and an operator who gave
  any other `--to` would have started again. With a row for each minute, any later whole minute works. Rows by the second would have outgrown
  a note's table on a hot card.
- A doubt covered the whole bucket, up to midnight, so no repair could cover it before then: the value would have been right and still
  flagged. It now covers only the part of the bucket inside the period.
- The first repair adds the true members to a set and leaves the wrong ones. The second then has to shrink the set, which the guard below
  took for a short file. A set that is already in doubt is exempt from that comparison.
- I meant to end the split when the second repair ends. But if the command is killed after some shards have ended, running it again
  would find those without notes, and flag right values. So a split only expires.
- A restore could start a split by itself, and save the gap's repair a step. It doesn't, because a cluster that was restored onto small
  nodes would then use more memory without anybody having asked.

With 200,000 cards that each got one payment, in a schema of one daily sum, a copy took 80 bytes a card without a split and 152 with one.
Encoding and applying those payments on two copies took 0.6 s and 1.1 s, on a busy machine. Without a split, an update tests one more flag.

On three real nodes, 200 cards with wrong amounts went on getting about 340 events a second, 3% of them late. Following the printed commands took
351 s from the first repair to the end of the second. All 600 sums, counts and sets were then right and complete.

## The wrong file

A repair from an empty file, or from another day's, removed the period and exited with 0. It compared sizes only after it had run, only for
a period, and only to print a remark.

Now the tool first asks each shard to preview the removal, through the same code as the real one, and refuses if the files would put back less.

| comparison | what it misses alone |
| --- | --- |
| The ledger's counts | Repairs of one entity, spans that straddle the period's edge, and a file of the same size for other cards. |
| Each entity's objects: events of a count or a sequence, buckets of other counters, members of a set | One missing row in a bucket of a sum. |

Both are used. Any shortfall is refused, since a threshold would let a truncated export through. Comparing bucket by bucket was rejected
because every correction of a time zone would then need `--force`, and a flag that is always needed confirms nothing. What remains is a
repair of one entity from a file that lacks some rows of a bucket, where that entity has no count or sequence.

The preview's cost was lost in the noise of a busy machine: a repair of a million events took 9.4 and 8.1 s with it, and 10.7 and 9.8 s in the release before.

The preview also lets `--dry-run` say whether a bucket would be cut. The property test compares that with the real run, and found that the preview
counted the events of erased entities, which the real run skips.

The same test then found an older fault. A fill gave a set the rows from *after* the set was added, which the proof had never looked at, so a
wrong member became part of a complete answer. A fill now sends only the rows from before.
