# A flood's flag outlasts a failover

State: open

Found by an independent tester.

**How it shows.** A shard gets a new primary during a flood. Its clients save their backlog within 3 s of the flood's end, but all of its answers have `may_miss_concurrent` for 37 s more. No answer is wrong.

**Cause.** In a flood, a client gives a node one name for all keys, and tells no other copy. A successor inherits only the time at which the last such name lapses. It can't tell whether every client that had one has since reached it.

**Fix.** None yet. A name for each shard, told to all copies, would end it and need less code. But by our estimate, a fleet's names would then take several times the packets of the checks that a flood answers.
Otherwise the primary could pass on the names' serials, which clients already withdraw from a successor.

**Test.** `TestKnownAFloodsFlagOutlastsAFailover`.
