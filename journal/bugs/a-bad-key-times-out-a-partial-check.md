# One bad key makes a partial check with a short timeout lose its good answers

State: fixed

Found by an independent tester. [The fix for redefined objects](a-redefined-object-is-invalid-for-half-a-minute.md) caused it: the build before, and release 18b4357, pass.

**Steps.** Start three nodes and a gateway. `card` has a string key, `user` an int key, and each a counter. Never change the schema.
Send 30 checks, one after another, with `"partial": true` and `"timeout_ms": 10`. Each asks about the card `c1` and the user `guest`.

**Expected.** "A question that can't be answered gets its own `error`, and the others are answered": the card's count, and `invalid` for the user.

**Seen,** in 3 of 3 runs. In 72 of the 90 checks both questions got `unavailable`, on an idle and healthy cluster. A node's own HTTP API does the same.
With the user `17`, or a timeout of 50 ms, every card is answered. With one node paused, the refusal of such a question took 105 ms.
A check that saves its event got 503 and `unknown` in place of 400 and `rejected`, in 64 of 80 tries. Nothing was saved.

A key often comes from a payment's data, so this needs no mistake in the caller's code, unlike an unknown name.

**Cause.** `Codec.Plan` in `internal/wire/codec/query.go` marked such a refusal as `Stale`. `Check.encode` in `internal/client/plan.go` then sets `needsMap`, and the check sends none of its questions
until a refresh has confirmed the schema. Refreshes begin at least `awaitedRefreshGap`, 25 ms, apart.

**Fix.** That change was undone. It cost good answers on a healthy cluster, and the bug that it had fixed is a clear error for half a minute after a rare change.

**Test.** `TestABadKeyCostsAPartialCheckOnlyItsOwnAnswer` in `internal/client`.
