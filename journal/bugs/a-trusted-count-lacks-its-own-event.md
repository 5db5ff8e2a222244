# A trusted count lacks its own event

State: fixed

Found by an independent tester.

**How it shows.** With `total: {derive: "quantity * price"}`, a check whose quantity was 2^62 got a `spend` of 0, complete and `trusted`. A string of over 1,024 bytes kept an attempt out of a set in the same way.
Only `not_saved_for` told of it, and the checkout guide approves whatever is trusted.

**Cause.** An object that needs a value which can't be stored goes without the event. Only a question whose key or member was that value was flagged.

**Fix.** The client and replay flag each value that should count the event and asks such an object, before expressions read it.
Marking the entity, so that later answers are flagged too, was rejected: any shopper could then leave a merchant's answers incomplete until a repair.
An import's note and a consumer's log now also name a field that can't be derived. The note had no cause, and the log had no line.

**Test.** `TestAValueThatGoesWithoutItsChecksEventIsNotTrusted` in `internal/daemon/httpapi`, and `TestAValueThatGoesWithoutItsEventIsListed` in `internal/tools/replay`.

Later answers stayed short, which was [a bug of its own](a-long-string-hides-saved-events.md).
