# A reader keeps an old named check or `keep` for 30 s

State: open

Found by an independent tester.

**How it shows.** After `keep` was raised, a gateway's questions with no window lacked older items, and were complete. A changed named check gave null if the event had none of its old keys.

**Cause.** Only a shard notices an old version. `setWindow` (`internal/wire/codec/query.go`) puts the client's `keep` into a query that isn't pinned to the version, and `PlanRow` may ask no shard at all.

**Lead for a fix,** untried. Pin every query that took something from the schema, and always send one.

**Test.** `TestKnownAReaderHearsOfALongerKeep` in `internal/proof/e2e`.
