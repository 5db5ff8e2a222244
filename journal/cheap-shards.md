# Cheap shards

**Decision.** A step reviews a copy's roles, tail and view only when more than its log has moved.

## The problem

With 768 shards on three nodes of two cores, at 24,000 checks a second, flushing the copies that a step had touched took 28.5 of a check's 228 µs, and 7.6 of 201 with 192 shards.
Each entry touches its three copies about ten times, and each time the host worked the copy's whole view out again, only to find it unchanged.
