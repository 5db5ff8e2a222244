# A shard that can't rule out a loss of pending events marks itself

[The tail](the-tail.md) has since replaced this design.

**Decision.** After an election without a handover, a primary needs evidence: an answer from every listed sender, or reports from enough copies that have kept their deposits.
If it has neither when its time is up, it logs one mark for all of the shard's entities. The senders' late answers end that mark, and so does a repair.

## The problem

[Deposits](deposits.md) cover the loss of one machine or zone. A region's power cut takes the sender, the primary and the holder together, and a timer then ended the flags.
The primary could tell that this might have happened. But three harmless cases looked the same, and each would have left a whole cluster incomplete until a repair.

| harmless case | options | chosen |
| --- | --- | --- |
| Everything was stopped cleanly. | A bit on the disk for a stop with no unsaved deposit would miss every stop under load. | A stopping node ends its log with its unsaved deposits and hints. They are saved after the restart, so nothing is lost. |
| No check ever saves after. | A bit for each sender would make each new client's first check wait for a commit on each node. | One note in the shard's log, before its first pending event. Only a cluster's first such checks wait. |
| Only the nodes died, and a sender is idle or paused. | Idle clients could redial, but one on datagrams doesn't notice a restart, and a paused one can't. | The mark names the silent senders. The roll call goes on, and the last answer ends the mark. That [was not enough](bugs/one-crash-marks-a-whole-shard.md), and idle clients now redial too. |

## The period

A second power cut may come during the roll call, so the start of the period must be on disk. The first entry of each epoch could have carried it, but every handover would then log two notes.
Instead a primary with no flags repeats the note once a minute, and all shards share that fsync. The period runs from five minutes before the last note, since events may be late, to a minute after the election.

## Details that mattered

- A timer may raise the mark, and never ends the doubt. Answers keep `may_miss_concurrent` until the mark is applied.
- A handover passes the doubt on as a bit of its own. With only the remaining time, a successor that inherited a few milliseconds would have ended the doubt, or marked before anybody could answer.
- A successor inherits no extra time for deposits that are known to be held. At first it did, and if their holder then crashed, the mark came six minutes late.
- A copy reports failed entries apart from lost deposits, and [only while the shard lacks their events](bugs/failed-entries-mark-a-shard-that-has-saved-them.md). Otherwise two elections in a network's storm, beside one dead sender, would mark a shard although no node had crashed.
- The reports are compared with the voters of the election. A copy that has since been replaced may have been the holder.
- A client of the fifth release makes no deposits, and a shard with one copy takes none. There, a sender that dies with only the primary is enough for the mark.

## What it costs

One small entry a minute for each shard that has had a check which saves after. A node that stops with unsaved deposits, and stays down for over 9 minutes, counts as crashed.
A roster with over 16,384 senders is open, so only a repair ends its mark.

A single failure marks nothing. Six nodes took about 250 checks a second through gateways: none was flagged with no fault, none from 1 s after a node's crash, and none from 42 s after the loss of a zone with its gateway.

## What it did to the tests

The mark comes 40 s after the crash, and every test that kills all nodes had ended by then. Only the stream's outage of 12 minutes noticed. It now crashes all nodes before its first pending event, and stops them cleanly after some.
A long `lately verify` would have called a sound cluster broken: 26,926 flags in 360 faults had no cause that the judge knew. It now allows them after a fault that kills several nodes, for windows that reach the period.
`lately verify --addr` knows no faults, so it goes by the marks that the status shows.
