# Valid events are rejected under a schema that nobody has confirmed

State: fixed

Found by several independent testers.

**How it showed.** Just after a schema change, events of a new entity type were `rejected`, which tells their caller not to send them again. That took only a failed request for the map, or a timeout shorter than that request. And with the catalog's preferred primary cut off from its peers, a client saved nothing on any shard until the cut ended.

**Cause.** A client took its schema for confirmed after one refresh, whatever had become of it, and a call that ended sooner kept its first verdict. The refresh always asked the same node first, and took any reply for the newest.

**Fix.** A refresh that calls wait for asks nodes until one has a newer schema or two have answered (one, in a cluster of one). Only two answers confirm. Until then a call that the schema refuses waits, and ends as `unknown`. A bad ID or time is rejected at once, since no schema changes that. `Erase`, `Locate` and imports follow the same rule. A refused token ends the waiting calls.

**Later.** Two nodes that were cut off together could still confirm an old schema, so [a primary's lease took their place](two-cut-off-nodes-confirm-an-old-schema.md).

**Test.** `TestNothingIsRejectedUnderASchemaThatIsNotConfirmed` and `TestACutOffNodeKeepsNoClientFromTheNewSchema` in `transport`. `TestCallsThroughFailures` had expected a lone node to reject an event by its schema. It expects `unknown` for that, and a rejection for an event with no ID.

**Cost.** An invalid event costs two requests for the map. With a timeout that is too short for those, or with only one node in reach, it is `unknown`, and the message says what the schema has against it.
