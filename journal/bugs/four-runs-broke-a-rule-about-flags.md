# Four runs of a record check broke a rule about flags

State: closed, not reproduced

Found by an independent tester's record check, before the fifth release.

**How it showed.** Four of 25 runs under faults, up to e302c90e, broke a rule about `may_miss_concurrent`. Three were traced at the time, but neither the traces nor the records were kept. A later check of 16 runs passed.

**Cause.** Unknown. The rules that forbid a flag can fire on a starved machine, since 200 ms of silence is a right reason for one. Roll calls also had bugs that have been fixed since:
[a lost call](a-lost-roll-call-is-never-repeated.md) kept flags up, and [an early answer](a-roll-call-is-answered-before-the-marks.md) ended them too soon.

**Tried again.** Six runs of 60 to 120 s, three at a time on four cores, had kills, pauses, cuts, rolling restarts, dying senders and changes of the schema.
None broke a rule about that flag: racing checks without it counted each other, checks that save nothing never had it, and it ended in time.

**Why it is closed.** Four further runs of the same checker, at a680ff8b, had 474,000 calls and 213 faults. Every rule about flags held.

**Test.** None, since there is no case to run. `TestSeedsWithRealClients` in the simulator judges racing checks under random faults.
