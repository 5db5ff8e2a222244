# A check of a past event gives today's values, trusted

State: fixed

Found by an independent tester.

**How it showed.** A payment was declined yesterday, at 12 attempts in an hour. The same check of it today, with `save: no`, gave 0 attempts and `decline: false`, trusted.

**Cause.** Windows reach back from the shard's clock. The client flagged [a window that begins after the check's event](a-slow-caller-passes-every-limit.md) only if the check saved that event.

**Fix.** The condition on saving is gone, in the client, which serves every interface and batches, and in replay. An event without a valid time flags nothing.

An independent tester then asked about the same payment with a window of a week, `since: day`, `seen: last` and `reduce: latest`. Each began before the event, had today's payments, and was trusted.
So every value is now doubted if an unsaved event is older than the 5 minutes after which it could not be saved either. Only a value that ends at the event is exempt: `until`, or `before_event` with no window.
The price is that a caller who scores a backlog with `save: no` must leave `time` out, or accept the flags.

Ending each window at the event's time was rejected. A set keeps only last sightings and a sequence only its newest rows, so the cluster no longer has the past state. Replay computes it, and the reason says so.

**Test.** `TestACheckOfAPastEventIsNotTrusted` and `TestAValueThatEndsAtAPastEventIsTrusted` in `internal/daemon/httpapi`, and `TestAnUnsavedEventOfThePastIsListed` in `internal/tools/replay`.
