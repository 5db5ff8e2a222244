# One crash during a move makes whole shards incomplete

State: fixed

Found by an independent check of a record of clients' calls.

**How it showed.** A node was drained, and another was killed together with an idle gateway. Every event had been saved, and yet 4 to 6 of 96 shards were incomplete
until a repair. The loss of a zone in which a voter was being swapped did the same.

**Cause.** A new copy counted as one that had lost its deposits, until its primary had settled it. It could become a voter before that, and then passed for a second crash.

**Fix.** [The log lists the holders that a primary relies on](../the-tail.md), and the voters change only behind all that those have confirmed. A new copy isn't listed, so nobody waits for it.

**Test.** `TestOneFailureDuringAMoveLosesNothingAndMarksNothing` in `internal/proof/sim`.
