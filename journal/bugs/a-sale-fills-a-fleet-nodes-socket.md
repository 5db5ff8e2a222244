# A sale fills one node's socket in a fleet

State: open

**Found by** [the fifth run at full size](../where-the-time-goes.md#a-sale-fills-one-nodes-socket), at `ef196c21`. On fifteen machines, 1bcdac62 fared alike.

**How it showed.** One merchant got 30,000 more checks a second. Of all checks, 29% were flagged and 7.5% failed, and batches took up to 8 s. No judged answer was wrong.

**Cause.** The merchant's primary dropped 5,000 to 19,000 datagrams a second at its socket, while a fifth of its machine was idle. Why it didn't read them is untraced.
Its peers then took it for slow, so the shard moved, and the flood followed.

**Test.** None. It has shown only on separate machines, whose packets pass through tunnels.
