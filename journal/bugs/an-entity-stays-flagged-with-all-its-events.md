# After faults, an entity can stay incomplete although it lacks no event

State: open

**Found by** an independent tester's recorder, which reads every entity back after a run under faults.

**How it shows.** Seven of about 8,000 entities of two runs were incomplete at the end ("some of the entity's events are not saved"), though no sender had given up an event of theirs that is missing.
One run had kills, cuts and power cuts on five nodes. The other had failing senders and a shortage of memory. Four other runs had none. No answer was wrong.

**Cause.** Not traced. The tester saw the same for a mark whose sender was killed, and for a rejected event's, and those marks are due. So some of the seven may be the recorder's mistake.

**Test.** None yet, since no steps are known that repeat it.
