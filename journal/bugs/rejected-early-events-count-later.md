# Events that were rejected as too early count a few seconds later

State: fixed

Found by an independent tester's record check. 18b4357 has it too.

**Steps.** Send checks that save after on one card, stamped 64 s ahead, while the schema changes six times. All are `rejected`. Five seconds later, send one with an ordinary event.

**Seen.** It counted 59, and in another run 38, complete. Nothing was saved, and the excess lasted for up to 40 s.

**Cause.** A primary noted every admitted update that a read had listed as counted, whatever the read made of it. It keeps such an update if its entry fails or its schema is replaced, and each later read judged it anew, by then on time.

**Fix.** An admitted update is noted as counted only if it is over a second inside both limits of time. Nearer to them, a check's own event is kept by its own read, as before.

**Test.** `TestEventsThatAreOutOfTimeBecomeNoHints` in `internal/replicaset`, whose first form failed before.
