# An event that only an excluding question brought ends with no mark

State: fixed

Found by an independent tester's record check, with plain kills of a gateway.

**Steps.** A check saves after and has `exclude_event`, so it takes two round trips. Kill its gateway between them. Send one more check on that card, and another 48 s later.

**Seen,** in 2 of 2 runs: counts of 2 and then 2 again, complete. The manual says that a primary marks each event that it has counted and still lacks after 40 seconds.
The first check's caller got no answer, so nothing was approved on it, and the bound of bursts holds.

The record check also had four events within a second of a limit of time that racing checks counted, and that were then rejected and never marked. Their own checks got no answer, or a flagged one.
And a few events of checks that save first, rejected as too early beside a change of the schema, were counted by answers over a second later: 13 and 5 answers in two sets of 20 runs. Those were not traced.

**Cause.** `readShard` takes an event for that of a check which saves after only if the query counts it. The first round trip leaves it out, and looks the same as the query of a check that saves first.

**Considered, and not built.** Marking all such events would flag an entity until a repair whenever a check that saves first is refused, although its caller was told so.
Telling the two apart needs a new field in queries.

**Fix.** A check is [one operation](../one-operation.md), so there is no moment between two round trips: a primary that has counted the event has admitted it, or else flags every answer that counts it.
No primary marks events any more. A client of release 0da54a9e still takes two trips, and the answers that count its first are flagged.
The events that were rejected as too early were not traced, but their likely path is gone too: a check that saves first no longer shows its event to other checks before it is admitted.

**Tests.** `TestTheLogOwnsPendingEvents` in `internal/proof/sim`. `TestRefusedEventsCountAndFlagTheirEntityForAsLongAsTheirSendersTry` and `TestEventsThatAreOutOfTimeBecomeNoHints` in `internal/replicaset`.
