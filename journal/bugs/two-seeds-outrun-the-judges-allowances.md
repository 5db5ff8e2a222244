# Two seeds outrun the judge's allowances

State: open

**Found by** runs of new seeds in the simulator. Neither shows a lost event or a wrong answer. The judge is unchanged, since each cure would widen what it allows.

**A flag without a lost memory.** Seed 100000007400242 at `ef196c21` fails with "incomplete for no cause". A primary counted a check's event while one secondary was dead, and the other died before it held the batch.
So the event was never `pending`. Those two elected a primary and logged a new schema. The first node's batch came with a later vote, in the old encoding, and the shard marked that event's entity.
A restarted node doesn't know which of its answers have left, so the mark is the safe course. The judge allows for such a late tail only after a machine has lost its memory.
It should probably allow for one whose events no answer has promised, too.

**A young client's retries.** Seed 1000007504471 fails with "flood", in a throwaway build whose `batchSpacing.noteTaken` always reports a busy node. One shard had no primary for 0.4 s.
A client that was 0.6 s old sent 471 requests for 15 operations, against a bound of 345. Two checks went round the three copies for their 100 ms, and caused 315 of those.
By a reading of the code, the retry budget allows 100 rounds at once and nearly 100 more in the first second, whereas the judge allows 100 in all for that second.
Either those checks should pause for longer between rounds, or the bound should follow the budget. Which queue let them go so fast wasn't traced.

**Test.** Only those seeds.
