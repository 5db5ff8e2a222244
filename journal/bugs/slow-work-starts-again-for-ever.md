# Slow work starts again for ever

State: fixed

Found by an independent tester.

**How it shows.** A large batch on a slow link was sent again without end.

**Cause.** `sendTime` (`internal/client/silence.go`) assumes 40 Mbit/s, so the client drops a working connection as silent.

**Fix.** Each attempt of a write that meets silence doubles the time that its next attempt is allowed, up to ten times. The 30 s after which a connection counts as stuck are longer by that time too.

**Rejected.** Keeping the allowance for each node. Every outage would raise it for good, and failures would be noticed ever later.

**Cost.** Each large batch on a slow link is sent a few times before one attempt is given long enough, so its call needs a timeout of about three times its transfer. A second failure during a large retry is noticed later.

**Test.** `TestALargeBatchCrossesASlowLink` in `internal/transport`.
