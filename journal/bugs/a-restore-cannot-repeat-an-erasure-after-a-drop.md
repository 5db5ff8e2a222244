# A restore can't repeat an erasure whose type or check was dropped since

State: fixed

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

**Fix.** An erasure's line names the fields that it searched, and `--repeat` searches those as well as the present ones. It blocks the key for them too, so the repair of the gap doesn't bring it back.
The schema records the keys of the checks that it drops. A repeat that doesn't say where its erasure searched, as one for the API's, is refused if the type has lost such a key, until `--in` names the fields.
A repeat is also refused if its type is gone or has another key, where it used to erase another person. The refusal says to add the type again, and the restore's steps put erasures before such a drop.

**A regression, mended.** An independent tester dropped `card`, and added it with its key's field renamed from `card_no` to `card_id`. The repeat that must precede a fill was refused, also with `--in card_id`.
The refusal's only cure, a type under another name, is for a restore and doesn't protect the new type, so the fill brought the erased cards back. The refusal and the manual now say to name both fields,
as `, in card_id,card_no`, and give the text to replace. `--in` still doesn't override a line's own fields: in a file with lines of several ages, that could erase another person unasked.
So the operator has to edit the file. `TestARefusedRepeatSaysHowToFollowARenamedKeyField` follows the refusal's words through to the fill, and failed before.

Another tester found that this advice spoilt a file with several types: `, in card_no` also begins a longer key's `, in card_no+shop`, whose erasure could then not be repeated.
The refusal now says to edit a copy, and only its own type's lines. `TestFollowingOneTypesRenamedKeyFieldSparesAnothersErasures` follows it for both types in either order, and failed before with the card first.
Release 18b4357 printed no time, so its erasures need `--as-of`, which the manual now says. That was followed on real processes, through an upgrade.

**Tried.** Changing only the order of the restore's steps enforced nothing. Having every repeat search all former fields was rejected: one whose erasure followed the check's removal would erase what that had left alone.

**Tests.** `TestARestoreRepeatsAnErasureAfterACheckWasRemoved` and `TestARepeatThatCouldMissAPlaceIsRefusedWithAWayOut` in `internal/proof/e2e`. Both failed before. `TestARestoresStepsRepeatAnErasureBeforeADrop` follows the printed order.

**Cost.** Most lines are longer. Once a type has lost a check's key, every `--as-of` for it needs `--in`. A key that the file has twice is erased as of its later time, in the fields of both lines.
