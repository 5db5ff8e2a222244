# A primary's answer can lack `refusing_writes` while memory is short

State: open

**Found by** an independent tester's recorder, on three nodes, of which one was short of memory for a minute while the schema changed every few seconds.

**How it shows.** Three of 3,919 answers in that minute had `refusing_writes: false`. All came from one shard's primary, within 11 ms, about 0.8 s after a schema change. An earlier run had 17 such answers. No value was wrong.

**Cause.** Not traced. The shard may really have taken events just then, since two of the three checks' events were `pending`.

**Test.** None yet, since no steps are known that repeat it.
