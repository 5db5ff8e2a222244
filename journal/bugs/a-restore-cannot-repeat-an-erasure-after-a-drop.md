# A restore can't repeat an erasure whose type or check was dropped since

State: partly fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** Start three nodes. `account` has a sequence of `payee` and `card`, `pair` has the key `[account, payee]` and a counter, `card` is a third type,
and a named check asks `account` with `key: payee`.

1. Import one event of two days ago, with account a2, payee a1 and card c1. Take a backup.
2. Erase account a1 and card c1, and keep the output. The sequence of a2 loses both values, and the pair (a2, a1) answers 0.
3. Apply a schema without the check and without the type `card`.
4. Restore the backup into new nodes, and follow its steps in their order: apply the schema, run `lately erase ... --repeat` for both types, and vouch.

**Expected.** As before the restore, no other entity holds a1 or c1.

**Seen,** in 3 of 3 runs. The repeat for `account` exits with 0, and says that a1 was not found. That for `card` fails with `the schema has no "card"`, and names no cure.
The sequence of a2 has a1 and c1 again, and the pair (a2, a1) answers 1, complete. With step 3 left out, both erasures are repeated in full.

**Cause.** `StepsAfterRestore` in `internal/tools/backup/redo.go`, like `docs/backup.md`, has the operator apply all schema changes before any erasure. But `references` in
`internal/erasure/references.go` takes the places to search from the present schema, and the printed line of an erasure doesn't record them. Removing a check is called a change that discards nothing.
The steps could have each erasure repeated under the schema of its time, or before the changes too.

**Fix.** The restore's first step, and the manual, have the operator apply the changes in their order, and repeat earlier erasures before a change that drops or alters a check, a type or a field.
Each erasure then searches the places that it searched the first time.

**Still open.** Nothing enforces that order. An erasure's printed line doesn't record where it searched, so a repeat under the later schema still misses those places without a word.
By the code, an import or a repair under the later schema doesn't withhold the key from them either, since it takes its references from the present schema. That was not run.

**Tests.** `TestKnownARestoreRepeatsAnErasureAfterACheckWasRemoved` in `internal/proof/e2e` shows the open part. `TestARestoresStepsRepeatAnErasureBeforeADrop` follows the printed order.
