# A change of the schema during an upgrade flags shards for 40 s

State: fixed; the cause is in the sixth release, whose nodes can no longer join a cluster of this one

**How it shows.** The schema changes shortly before a node of a680ff8b hands its shards over. Their new primaries then flag every check that saves with `may_miss_concurrent`, for up to 41 s. No answer is wrong.

**How it was traced.** Builds of both releases printed each handover that asked for flags, with its parts. One upgrade of three nodes ran under bursts of about 50 checks on one card, with a change every two seconds and fsyncs of 5 ms.
Eleven handovers asked for 31 to 41 s. Ten came from a680ff8b, and in each the only part was the time for which clients may be holding a key's updates back. The eleventh came from this release, which passed on what it had inherited.

**Cause.** When a680ff8b cuts a hot key, it flags that key for 41 s, and no other name of a key could have lasted so long in that run. Its handover has no room for keys, so it asks for the whole shard.
A change of the schema holds checks for a moment, which probably makes a burst look like an overload. That last step wasn't traced.

**A wrong guess.** We expected hints of the checks that can't wait for a change. Three runs of a680ff8b alone, with fast fsyncs and about 40 stops, made three such hints, and no handover asked for flags.

**Why this release can't end it.** The successor is told a time and nothing else. A real bot's cut sends the same message, and those updates may truly be missing, so a shorter flag would be a guess. Under rules 7 a client names its keys to every copy, and withdraws them once they are saved.

Leave the schema alone during the upgrade, as the changelog says.
