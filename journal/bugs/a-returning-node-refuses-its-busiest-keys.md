# A returning node refuses its busiest keys' events

State: fixed

Found by the project's benchmarks, with a trace of the bad day.

**How it shows.** A node took its shards back while its other copies were still behind. It then refused the events of its busiest keys, though it had time to spare, and their answers had `refusing_writes` for 2 s. That was 7,400 checks in one `kill`.

**Cause.** Admission took the wait of the oldest task to apply as a sign of saturation, and included the bulk tasks. Those that catch copies up wait because they give way. A saturated node takes only what it has lately answered, which for a new primary is next to nothing.

**Fix.** Bulk tasks count in that wait only while chunks of an import are among them.

**Cost.** A backlog of catching up no longer slows imports. It has [a floor of its own](../returns-shard-by-shard.md#each-shard-as-soon-as-it-has-caught-up).

**Test.** `TestBulkTasksGoToTheBulkAppliersAndOnlyImportsCountInTheLag` in `internal/eventloop`.
