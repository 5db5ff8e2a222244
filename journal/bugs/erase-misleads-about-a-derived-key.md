# `erase` misleads about a derived key

State: fixed

Found by an independent tester.

**How it shows.** With the key `lower(email)`, `lately erase person Ann@x.test` found nothing, and said that nothing more is needed if the key is written as its events had it. It was, and the person stayed.

**Cause.** The advice is from before a key could be derived.

**Fix.** The command names the expression, and the page on erasure says so too. It doesn't derive the key itself, since an expression may have several sources, and needn't leave its own result unchanged.

A review then found that the API still answered 200, and that the command exited with 0 if a file had one key that matched. Both now fail if any derived key matches nothing.
The cost is that a caller who erases a person whom the cluster never saw gets `not_found`, though that erasure is recorded.

**Test.** `TestEveryPathDerivesTheSameFieldsAndAnErasureRemovesADerivedKey` in `internal/proof/e2e`.
