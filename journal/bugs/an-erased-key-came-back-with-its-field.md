# An erased key came back with its field

State: fixed

An independent tester found it in release 1bcdac62. A key's field was dropped and added again, which is the only way to change its type. A snapshot from before the erasure then put the key back into other entities' rows and keys.
A stream's backlog and a late event did so for sequences.

**Cause.** Those three rely on the blocklists, which know a field by its ID and a value by a hash that depends on its type. Imports ask the key's own shard.

**Fix.** Each object that can hold such a key notes the time of the last erasure before it was added. It takes no earlier snapshot, and goes without earlier live and streamed events, which flags it for their entities.
A cluster in which a field has returned already notes that at its switch to rules 8.

**Considered and dropped.** Giving the blocklist's entries the new ID works only while the type stays, and a set has nothing but the hash to convert. Treating the change as an eviction rejects
every older record of every stream, also for objects without the field, and does nothing about late live events.

**Cost.** Those objects lack such events even if their keys were never erased, until a repair. A snapshot must be newer than that erasure.

**Tests.** `TestAnErasedKeyStaysOutOnceItsFieldHasReturned`.
