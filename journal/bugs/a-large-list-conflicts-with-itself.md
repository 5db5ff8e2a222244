# A large list conflicts with itself in another spelling

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A service checked a cart of 100 products, and wrote the same event to Kafka with a space after each comma. The record was an `id_conflict`, and stopped the consumer.
Python escapes what isn't ASCII, so 16 Japanese names were too long from Python and fine from Java. The elements `"\ud800"` and `"\ud801"` counted as one member.

**Cause.** The limit was applied to a list's text as it was sent, and a longer text went into the event's fingerprint unchanged. The JSON library turns every lone surrogate into the same character.

**Fix.** The limit applies to a list's one spelling. Reading stops as soon as its different elements are too many, and every such list has the same stand-in in the fingerprint.
Sorting and hashing the whole of a long list would have told two long carts apart, but a shopper could then have bought a sort of a million strings with one request. A lone surrogate is refused, as in a string field.

**Test.** `TestAListOfAnySizeBindsAlikeInEverySpelling` and `TestEqualListsHaveOneSpelling` in `internal/schema`.

**Cost.** Two events with one ID that differ only in a list that is too long are duplicates. An event whose list was sent in over 1,024 bytes has another fingerprint than the seventh release gave it, so a retry of it across the upgrade is an `id_conflict`.
