# A pending event loses its room in the client at a change of the schema

State: fixed

**Found by** the simulator, in 2 of 60,000 seeds (13738 and 50327 at the time). It was not tried on real processes.

**How it showed.** A client whose memory for unfinished writes was full gave up an event 2 s after its check had called it `pending`, while newer events that had no such promise went on. The event was logged and flagged.

**Cause.** A shard that refuses an event's schema ends its write, which frees its charge. Newer calls took that room while the event waited for the map, and `Client.submit` then refused the event as if it were new.

**Fix.** `submit` lets the writes of a pending event in, and charges them. The client held that event all along, so it takes no more memory than before, and new calls are refused for a little longer.

**Sibling.** `awaitMap` still gives up any call beyond one for each KiB of `MaxPendingBytes`, which is 262,144 by default. Waiting calls are charged nothing, so that limit is what bounds them.

**Test.** `TestAPendingEventIsEncodedAgainThoughItsClientIsFull` in `internal/client`.
