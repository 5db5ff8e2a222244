# An import spins beside a stream's backlog

State: open

Found by an independent tester.

**How it shows.** An import that takes 1 s alone took 12 to 17 s, and six times the CPU, while a consumer worked through a backlog. Its counts were right.

**Cause.** By reading: each chunk rests on a comparison with the shard's ledger, which the stream keeps changing, so the import compares again and again.

**Lead for a fix,** untried. Void a comparison only for changes within the chunk's own period.

**Test.** None: it shows only as time, beside a backlog of millions of records.
