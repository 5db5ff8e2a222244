# An erasure of many keys in long sequences took minutes

State: fixed

Found by an independent tester, in release a680ff8b. The first fix [bounded only its memory](a-bulk-erasure-fills-a-nodes-memory.md).

**How it showed.** Two devices' sequences each held 10,000 cards, in items of about 800 bytes. Erasing those cards took minutes.

**Cause.** A shard rebuilt the sequence for each key. The bound on a command's work counted the sequence's limit for each key too, so each key was a command of its own.

**Fix.** Under rules 8, consecutive parts of a command that name one sequence share a rebuild, and count once. A command has up to 256 parts, and hashes each item once, so it holds a shard no longer than before.

| three nodes on seven shared cores of an Intel Xeon, one run each | before | after |
| --- | --- | --- |
| 2,000 of those cards | 54.7 s | 1.0 s |
| all 20,000 | not run again | 4.9 s |

**Cost.** It changes what an entry does, so a cluster gains only once it has rules 8.

**Test.** `TestKeysOfOneSequenceShareItsRebuilds` in `internal/tools/backfill`.
