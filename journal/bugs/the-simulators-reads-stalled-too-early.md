# The simulator's reads stalled too early

State: fixed

Found by the guards, before any release had it.

**How it showed.** Without the guard that keeps a connection's operations in order, no test failed.

**Cause.** The simulator puts a read to sleep at its first look at the wall clock, between its view and its state. [A node's check for steps of that clock](two-frozen-machines-agree-on-a-stale-answer.md) added an earlier look, when the request arrives. Every stall then came before the read had begun, in random runs too.

**Fix.** That first look stalls nothing.

**Test.** The guard "a connection's operations keep their order".
