# An import spins beside a stream's backlog

State: fixed

Found by an independent tester.

**How it shows.** An import that takes 1 s alone took 12 to 17 s, and six times the CPU, while a consumer worked through a backlog. Its counts were right.

**Cause.** Each chunk rests on a comparison with the shard's ledger, which the stream keeps changing, so the import compares again and again.

**Fix.** A stream brings nothing from before the ledger's settled time. So a chunk of only such times says so, and the shard then disregards the backlog's changes. It tells those from others by the bits of its
revision that they raise. A new stream and a rewind move the settled time back, and void the comparison as before.

An import of times that the stream has yet to pass still compares again after each of its changes, and so in effect waits for it: both may bring the same events.

**Tests.** `TestABacklogDoesNotOvertakeAnImportOfEarlierTimes` and `TestABacklogOvertakesAnImportOfItsOwnEvents` in `internal/tools/backfill`.

**Cost.** Rules 4: a flag in a chunk's header.
