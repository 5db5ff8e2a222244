# Ending a gap from its own minutes

**Decision.** A shard with a gap that only lacks events stops the expiry of its IDs, for up to an hour. `lately top-up` offers it the period's events, of which it takes those whose IDs it doesn't know, and then ends the gap.
Whether that is exact depends on one number, the latest event time among the IDs that the shard has forgotten.

## The problem

A repair removes a period and loads it again, so it must cover whole buckets. With daily buckets a gap of six minutes took a day's export: 35 billion events at 400,000 a second, by calculation. In today's bucket it also took two repairs.
Yet most gaps have nothing to remove. An import could add what is missing, but by the time that late events have settled, the shard has forgotten the period's first IDs. And no import ended a gap.

A top-up of that gap reads seven or eight minutes of events, since its edges are rounded to whole minutes.

## Where the IDs stay

| option | why, or why not |
| --- | --- |
| Copy the period's IDs to a second table as they expire | It holds 12 to 17 minutes of IDs instead of an hour's. But every search, and each rule that compares positions in the ID log, would need a second case. It would also miss a retry that came later, with a later time. |
| Remember all IDs for an hour | Seven times the memory, always. |
| **Stop the log's head while the gap is open** | Streams do so already, and the command that sheds their IDs when memory is short serves here too. Only shards with a gap pay. |

The hold is derived from the gaps, every five seconds and only when an ID is due. So whatever opens or ends a gap needs no code for it.

**A shard that was down would expire its IDs before it learns of its gap,** since its first entry moves the stamp. So IDs age by the stamp of the entry before, which is enough for a recovery.
A primary marks the loss of pending events only after it has asked the other copies. So the shard waits two minutes after a step of over a minute, or when [a new primary says so](bugs/a-top-up-counts-a-lost-retry-twice.md). If it has had pending events, it [waits for the mark](bugs/a-late-mark-lets-a-top-up-double-a-retry.md).

## Why it is no import

I first meant to run an import and add a last step. That import would have gone by the ledger where spans match or are absent, as they are in a restore's gap. A caller's retry with a later time then counts twice, once its ID is gone.
It would also have left a note that the files were imported, although shards without a gap get none of their rows.

So a top-up asks about each row as a live retry would, and the shard checks the one condition again as it applies. It needs no note, no plan and no basis, and a rerun is the same run.
A retry with a later time leaves [a second ID](bugs/a-top-up-counts-a-retry-twice.md), since its row may outlast the first.

## What counts as evidence

The cluster can't count what it never saved, so the operator states the number, as for a repair. Beyond that, the files must have as many known IDs as the ledger has updates in the period's whole minutes, and every event that a mark names.
If the ledger has only spans that cross the period's edges, the files must have at least one known ID. That catches files whose IDs were made in another way.

- **Wrong guess: leave a named mark to end when its event is saved.** The marks of a dropped entity type, or of an erased key, then outlived the top-up, and the status printed it again. The command now looks for those events in the files first, and ends all marks.
- **Wrong guess: review the hold when the cached stamp of the oldest ID says so.** A copy that was just loaded has no such stamp, and reviewed at another entry than its peers. The seeded test showed copies that differed.
- **Wrong guess: a known ID is always a resend.** A connector's update can [give its row an ID that it had before](bugs/a-top-up-takes-a-returning-id-for-a-resend.md).

The rows may also come [from a topic](reading-a-topic-again.md).

## One command, from one place

A restore, a promotion and a vouch used to work out a repair from the ledgers, while the status printed a top-up for the same gap. They now ask for the status, and print its command.
Teaching the tool's own advice about top-ups would have needed each shard's deadline, and left two copies of the choice. That advice remains for the end of a job, and for a vouch on nodes whose status lists no gaps.

## How it is tested

Three seeded tests lose events in five ways, among retries, late events, erasures, failovers and kills of the command. One, now a part of [the test of the whole](one-test-of-the-whole.md), adds imports, fills, repairs and changes of the schema, and one a topic that loses records. Each complete answer must equal a plain list of the events,
and a top-up that the status prints must end its gap. 200 seeds of each passed. One test of real nodes cuts the power, and runs the printed command 20 minutes later by their clocks.

## Not done

- A stream's loss can begin before the oldest ID that the shard has, and then needs a repair. In the seeded test, that or an empty export ruled out 59 of 381 top-ups beside such a loss.
- The memory and the time of an hour's hold weren't measured under load.
