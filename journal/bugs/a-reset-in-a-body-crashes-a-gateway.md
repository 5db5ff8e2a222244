# A reset in the middle of a body crashes a gateway

State: fixed

Found by an independent tester.

**How it showed.** A caller sent half a body and reset its connection. The gateway died of a nil pointer within six such callers, and they needed no token.

**Cause.** The front took each connection's buffered reader from a pool, and put it back when net/http reported the connection closed. But net/http starts a background read when it closes an unfinished body, and doesn't wait for that. The late read met an emptied reader, on a goroutine with no `recover`. Had another connection taken the reader meanwhile, it would have taken a byte of that caller's request.

**Fix.** A connection owns its reader, and leaves it to the garbage collector. A late read then fails like any read of a closed socket. A lock around the loan would have kept the pool, but that saves only one allocation for each connection.

**Test.** `TestAReadAfterALoansEndFails` in `internal/daemon/front` panics without the fix.

**Cost.** 4 KiB of garbage for each connection.
