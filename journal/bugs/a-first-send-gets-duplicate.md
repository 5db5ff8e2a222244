# An event that was sent once gets `duplicate`

State: fixed

Found by an independent tester.

**How it shows.** A primary saved part of a batch, refused the rest, and died unheard, and the resend got `duplicate`. The Python and Java clients get it when their second try meets their first. The count is right.

**Cause.** `Server.admit` changes a filtered batch's bytes, by which `RecentBatches.Review` knows a resend. The thin clients take the first reply as it is.

**Fix.** A shard remembers a claim for each update that it saves: a hash of its key and ID, and of its batch's salt and base time. Those survive any filtering, of either try. So a resend gets `saved` for exactly what its batch has saved.

The Python and Java clients send each try through another gateway, and so under another salt. If a call has made a second try, they report a `duplicate` as `unknown`. The event is durable, so the call doesn't fail.

**Wrong guesses.** The lead was to know a whole batch by its salt. That would claim an update which the first try lacked, and which another caller has saved.
Holding a thin client's `duplicate` until the first try answers would make the call wait for the very node that it has passed over.

**Tests.** `TestABatchThatLostSomeUpdatesIsRecognised` in `internal/store`, `TestAResendOfABatchThatWasSavedInPartIsNoDuplicate` in `internal/transport`, `test_a_duplicate_after_a_lost_try_is_unknown` in Python and `aDuplicateAfterALostTryIsUnknown` in Java.

**Cost.** Every copy parses each batch once more, hashes each update, and keeps 8 bytes of it for up to 30 s: 5 MiB for a copy at most. The first version kept that much while idle, which a review found. A resent batch that has a duplicate searches all of its shard's claims. Speed was not measured.
A Python or Java caller's own retry is `unknown` too, if that call needed a second try.

**Measured cost.** With all fixes, three nodes that take 160,000 events a second hold about 330 MiB more than the third release does ([performance](../earlier-figures.md#three-nodes)). That fits the claims' size by
arithmetic, but was not traced to them.
