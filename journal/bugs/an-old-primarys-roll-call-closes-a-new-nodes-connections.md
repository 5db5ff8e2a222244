# An old primary's roll call closes a new node's connections

State: fixed

Found by an independent tester, before the code was released.

**How it showed.** After a crash during a rolling upgrade from a680ff8b, an upgraded node's HTTP checks failed with "a reply to no request" or "sent a malformed reply", if their primary was still old.

**Cause.** After an election, a primary of that release calls the roll on its connections, for up to 40 s if a sender has died. The [tail](../../docs/internals/pending.md) took roll calls out of the client,
which then closed the connection for each one, as for any reply that it can't place. No test had a crash in a cluster of both releases.

**Fix.** The client passes over a roll call. It needn't answer, since no primary waits for a client that waits for its own commits.

**Test.** `TestARollCallOfTheLastReleaseIsPassedOver` in `client`.
