# A top-up counted a lost retry twice

State: fixed

An event was saved at 12:00. Its retry came at 12:09:50 with that time, and was lost in an outage of 20 seconds. The export had the row at 12:09:50, and the top-up counted it again, with no flag.
A throwaway seeded test met that in 2 of 180 top-ups.

**Cause.** The shard had the first try's ID when the outage began, and forgot it before it knew of its gap. Only a step of over a minute stopped the expiry, and a new gap did so only at the next review, up to 5 seconds later.

| Option | Verdict |
| --- | --- |
| Keep every ID longer | An outage of up to a minute and a wait of 40 seconds for silent copies make that a sixth more memory for IDs, always. |
| Refuse or flag the rows that may be such retries | On a busy shard, that is every row which was lost. |
| Hold the IDs after a shorter step | No length of a step tells a failover from a quiet moment. |
| **Have the new primary say that a gap may follow** | Chosen. A shard in health keeps no ID for longer than until its next entry. |

**Fix.** No ID now expires between a loss and its gap.

- A primary's first entry has the last one's stamp. If it can't rule out a loss of pending events, it begins with an empty `PendingNote`, and the shard keeps all IDs for two minutes.
- IDs age by the stamp of the entry before, since a recovery's first entry both moves the stamp and opens the gap.
- A shard that holds no IDs looks at its gaps before it forgets any. That happens once in 5 seconds, as they expire by periods.

**Wrong guess: the applied roster tells whether a loss is possible.** In the simulator, 5 of 138 marks came without the note, since the roster's entry had not been applied at the election.
A primary with unapplied entries now also logs it if one of its voters isn't listed. So a failover of a shard that takes no pending events may hold a fifth more IDs for those two minutes.
In 3,000 seeds, one mark under the newest rules still came without it. That shard was three seconds old, and had not applied its rules.

A retry that its sender gives up, and reports only after the first try's `remember_ids`, is an ID that returns too late. It would count again live too.

**Tests.** `TestATopUpKnowsALostRetryFromTheLastMomentOfItsID`, and `TestPendingEventsThatDieWithBothTheirHoldersLeaveAMark` for the note.
