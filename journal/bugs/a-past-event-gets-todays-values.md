# A check of a past event gives today's values, trusted

State: fixed

Found by an independent tester.

**How it showed.** A payment was declined yesterday, at 12 attempts in an hour. The same check of it today, with `save: no`, gave 0 attempts and `decline: false`, trusted.

**Cause.** Windows reach back from the shard's clock. The client flagged [a window that begins after the check's event](a-slow-caller-passes-every-limit.md) only if the check saved that event.

**Fix.** The condition on saving is gone, in the client, which serves every interface and batches, and in replay. An event without a valid time flags nothing, and neither does one inside its window.

Ending each window at the event's time was rejected. A set keeps only last sightings and a sequence only its newest rows, so the cluster no longer has the past state. Replay computes it, and the reason says so.

**Test.** `TestACheckOfAPastEventIsNotTrusted` in `internal/daemon/httpapi`, and `TestAnUnsavedEventBeforeItsWindowIsListed` in `internal/tools/replay`.
