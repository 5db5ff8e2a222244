# `lately verify` fails a sound cluster for a `hot_key` refusal

State: fixed

Found by an independent tester before the release, with `lately verify --nodes 13 --shards 52 --faults 26` on four busy cores.

**Seen.** "Well-formed replies" was broken 26 times, by checks that failed as `hot_key` in the seconds after all nodes had restarted. The other promises held.

**Cause.** The judge didn't know the new code. The load's busiest keys get about 80 checks a second, and an outage's backlog reaches a node at once, so the node finds them hot.

**Fix.** The judge takes `hot_key` wherever it takes `overloaded`. So do the tests that send many checks about one key.
A later run showed that the load also wanted status 503 for such a check over HTTP, where the manual gives 429. It now wants 429.

**The cause, removed later.** A read that has waited in its client [no longer counts toward making its key hot](../spare-time-for-hot-checks.md#who-is-hot). The judge still takes the code, since the load's bursts on one key can earn it.

**Tests.** `TestOnlyAHotKeysCheckGets429BesideAnUnknownEvent`, and a case of `TestAnUnknownRetryNeedsACause`.
