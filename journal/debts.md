# A counted update is a debt until the log has it or its mark

## The problem

A check that saves after counts its event before anything is saved. If the primary admits the event, the tail keeps it. If the primary
refuses it, or a stand-in answers, the seventh release kept it only as a *hint* in that node's heap, and relied on the sender. Independent
testers showed five ways in which such an attempt vanished with no flag, once its sender had died: the primary crashed, was paused from
the 35th to the 40th second, was cut off, stopped after its peers, or handed over while a check held the shard's lock. The card then said 0, trusted.

Each was a different line of code, and all had one cause. The hint did two jobs: it shaped answers, for which a timer and a budget are
right, and it was the only record of what was owed, for which they are not.

## Options

| Option | Why not, or why |
| --- | --- |
| Log a mark at each refusal, which the save then ends | A mark makes answers incomplete, where a hint only flags them. Past 2,048 a shard folds marks into spans that no save ends, so every overload would need a repair. |
| Have a successor mark the old primary's filter when its 40 s run out | No message is added. But the usual sender lives and saves every event, and the successor can't tell. The filter has 1,024 bits, so 100 refused entities would mark 3% of the shard for good, and 1,000 most of it. |
| Put refused updates in the batches, as if admitted | No format changes. But a tail is trimmed in order, so one refused update would hold 35 s of later batches, in a store with room for 200 ms. |
| Only a durable bit, "this node owed something", and a mark of the shard after a crash | Killing every process would mark whole shards for one refused event. It became the last resort below. |
| **A ledger of named updates, apart from the hints** | Chosen. The names let every copy see that the sender has saved them, so living senders cause no mark. |

The first three weren't built. They were ruled out by the figures above.

## The design

`internal/owed` has the ledger, and `release` is its only exit. [Pending events](../docs/internals/pending.md#debts) has the protocol. It is close to the sixth
release's deposits, but only for the updates that miss the tail, and its record of a stop has their layout. So that release's records load as debts, and the 1,100 lines that served deposits could go.

- **Debts travel in the batches,** inside a command that everything else passes over. So they get the tail's retries, and an answer waits for them as for a pending event.
  The batch is trimmed as usual, since its holder has copied the debt.
- **A debt has an ID.** Without one, each election would give the winner its voters' copies beside its own, and a rolling restart would multiply them at each handover.
- **Hints expire by a clock that stops** a second before the oldest debt's hint would. No hint needs to know its debt.
- **The mark file has a copy** of as many as fit in 3/16 of the tails' memory, so killing every process loses none of those. For the rest it has a *blind* debt, a mark of all entities.
  Logging that after every crash in an overload would be needless, so a primary drops it if a majority of its voters reports that it has lost nothing.
- **A node that was away for over nine minutes** can't tell which updates were saved, since the IDs are gone. It drops a debt that a majority had, if a primary has since noted that it owed nothing.

## What the work found

- A dead primary's own tail had a sixth way. An answer that no holder had confirmed left with a flag, the successor settled without that tail, and the returning node trimmed it.
  Batches of earlier epochs now become debts when they are trimmed. The first test of that passed without the fix, because the code for rules 6 happened to make deposits of them at a start.
- Three tests of the simulator then failed, since cards were marked that used to stay complete. Those were counted attempts that had been vanishing all along.

## Limits

- An attempt that only a stand-in has counted is on one machine until that reaches a primary.
- If the primary and its holder are both killed with more debts than their mark files hold, the whole shard is marked for those minutes, even if the senders live.
- Beyond 32 MiB, the oldest debts shrink to lists of IDs, and are marked unless their senders save them. Beyond about a million updates they become spans, which stay even then. Going straight to spans left 2,500 of 6,400 saved cards incomplete after a brief shortage.
- An update near a limit of time is only marked, and never saved, since its sender may have been told that it is rejected.

## Cost

`roundbench` ran before and after the change, four times each in turn, on a crowded machine. A healthy check has 0.63 allocations and 0.44 entries in both.
Its CPU time was 59.5 to 62.0 µs before and 50.6 to 77.3 after, which is the machine's noise. Measured against applying, which didn't change, the host's steps took 0.60 before and 0.62 after.
That would be 0.4 µs of a check, for the look at each held batch and at the roster after each task. A healthy check sends no further packet or byte.

A refused event takes about 160 bytes more than its update on the primary and on one secondary, until it is saved, and travels once in a `Forward` that would have left anyway. That wasn't timed.
