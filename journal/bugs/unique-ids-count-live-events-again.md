# `unique_ids` counts live events again

State: fixed

Found by an independent tester.

**How it showed.** Ten payments were saved live, and then sent to `/v1/import` with `unique_ids`. They counted twice.

**Cause.** `statedNew` took "no ID repeats in this job" for "the cluster has none of these events".

**Fix.** Under rules 4 a shard heeds `unique_ids` only beside `disjoint` or `only`. It is done in the shard, so that it holds for clients of every release.

**Test.** `TestUniqueIDsAloneDoNotStateThatEventsAreNew`.

**Cost.** Without `disjoint`, such a job's IDs take memory for 10 minutes, and a chunk among events whose IDs are forgotten is rejected. `lately bench` gives both.
