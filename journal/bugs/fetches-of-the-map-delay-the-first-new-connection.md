# Fetches of the map delay a client's first new connection

State: fixed

Found by the simulator, with seed 4276.

**How it showed.** All machines rebooted, so all of a client's connections died without a reset. It dialed no node for 4 s, though they were all back after one.

**Cause.** Tests of those connections had drained the dial budget. A replacement must leave eight tokens, but a client that hears no node fetches the map while it has over four. So the fetches kept taking what the replacement was waiting for. This is from the trace and the code.

**Fix.** Such a client may replace one connection at a time, to a primary that it needs, from the same part of the budget.

**Test.** That seed, which `.ci/run seeds` includes.

**Cost.** At most one more dial under way in a stall.
