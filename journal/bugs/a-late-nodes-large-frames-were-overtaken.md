# A late node's large frames were overtaken

State: fixed

**Found by** counting an overloaded node's packets, in release 1bcdac62.

**How it showed.** In an overload, secondaries passed no answer of 6 to 11% of the batches. The late primary sent those itself, a trip between zones later. No answer was wrong.

**Cause.** After a stall, one step's frame was too large for datagrams, and took the connection. Later frames overtook it. A secondary can't tell that from a primary that has been rolled back, and so passed none of its answers.

**Fix.** A frame ends at three datagrams, and a hot shard's answers are spread over several. [The design's page](../fuller-forwards.md#what-a-late-node-did) has the figures.

**Cost.** Each further frame has a head of about 70 bytes. One shard's batches still go in one frame, which takes the connection beyond 18 KB.

**Test.** `TestTheAnswersAfterAPauseFitIntoDatagrams` in `internal/proof/sim`, and `TestAHotShardsAnswersGoInFramesThatFitIntoDatagrams` in `internal/replicaset`.
