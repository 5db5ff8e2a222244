# After a schema change, an event with a long string conflicts with itself

State: fixed

Found by an independent tester. Release 18b4357 gives the retry id_conflict too, but doesn't reject the first check.

**Steps.** Run a gateway, and a consumer with no `--dead-letter`. Make one check through the gateway, and then apply a schema that adds a field and a counter. Send the gateway one check with `"save": "after"`, whose event
has 5,000 bytes in a declared string that is no key. Two seconds later send the same event again, and produce it to the topic.

**Expected.** Answers, with `pending` or `unknown`, and `too_long`. The retry is a `duplicate`, and so is the record.

**Seen,** in 3 of 3 runs. The first and only call gets no answers: it is `rejected` as `id_conflict`, with `may_count`. The event counts. The retry is `rejected` as `id_conflict` too, and the consumer stops at the record.
With 2,000 bytes, which is also too long, all is as expected.

**Cause.** `copyEvent` in `internal/client/saveafter.go` cuts the long strings of an event of over 4 KiB to 1,025 bytes, and that copy is encoded again when a shard has a newer schema. But `Encoder.fingerprint` in
`internal/wire/codec/fingerprint.go` hashes the whole string. So the copy is saved with another fingerprint than the check's own second round, any retry, and the stream's record have.

**Fix.** The copy keeps every string whole, and is charged for it.

**Not chosen.** A fingerprint of only a string's start would keep the copy small. But it would differ from the one that earlier clients make, so their events would conflict with retries and with the stream's records.
Cutting only undeclared fields would leave the bug for a field that the new schema declares.

**Tests.** `TestALongStringDoesNotConflictWithItself` in `internal/proof/e2e`, and `TestTheCopyOfALargeEventIsWholeAndCharged` in `internal/client`.

**Cost.** Events with huge strings use up a client's `MaxPendingBytes` sooner while their shard is away. Past that limit, events are given up, logged and marked.
