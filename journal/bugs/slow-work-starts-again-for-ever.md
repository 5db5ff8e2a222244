# Slow work starts again for ever

State: open

Found by an independent tester.

**How it shows.** A large batch on a slow link was sent again without end.

**Cause.** `sendTime` (`internal/client/silence.go`) assumes 40 Mbit/s, so the client drops a working connection as silent.

**Lead for a fix,** untried. Double the allowance after each such drop.

**Test.** `TestKnownALargeBatchCrossesASlowLink` in `internal/transport`.
