# A channel whose cookie has gone stale never opens

State: fixed

Found by the simulator, with seed 1000000000285.

**How it showed.** For over 3 s after the last fault, one client took a healthy primary for silent, with "no connection has opened". The node answered each of its hellos.

**Cause.** A cookie is valid for 10 s, from one address. If a NAT changes the client's port between its two hellos, or the node stalls for 10 s there, the node rejects the cookie.
It then sent a fresh one, which the client ignored as the reply to a repeated first hello. So the channel sent all its remaining hellos in vain, for up to 5 s, before it gave way to TCP.

**Fix.** A node answers a hello with a stale cookie by a reset (`Listener.greet`). Clients of the last release understand that too.
Having the client take the second cookie was only weighed: it can't tell a rejection from a late duplicate, and the node may already hold keys from the first.

**Test.** `TestACookieThatTheNodeNoLongerAcceptsEndsAChannelThatIsOpening` in `internal/wire/datagram`.

**Cost.** None.
