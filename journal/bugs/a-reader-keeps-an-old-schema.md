# A reader keeps an old named check or `keep` for 30 s

State: fixed

Found by an independent tester.

**How it shows.** After `keep` was raised, a gateway's questions with no window lacked older items, and were complete. A changed named check gave null if the event had none of its old keys.

**Cause.** Only a shard notices an old version. `setWindow` (`internal/wire/codec/query.go`) puts the client's `keep` into a query that isn't pinned to the version, and `PlanRow` may ask no shard at all.

**Fix.** A question whose window is the object's `keep` pins its query to the version, so a shard with a later one refuses it and the client fetches the schema. A named check that would ask no shard sends one pinned query without questions.

**Test.** `TestAReaderHearsOfALongerKeep` and `TestACheckThatAsksNoShardHearsOfItsNewDefinition` in `internal/proof/e2e`.

**Cost.** A named check whose event has none of its keys takes a round trip, and fails if that shard can't answer. Questions without a window are asked twice just after a schema change.
