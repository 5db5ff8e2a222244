# Erasing a mistyped key said "erased"

State: fixed

Found by an independent tester, in release a680ff8b.

**How it showed.** `POST /v1/erase` of `C7` replied `erased`, and Go's `Erase` returned nil, though the card was `c7`. `erase --file` exited with 0 if any key was found. `erase card --repeat` passed over the file's other types in silence.

**Cause.** Only derived keys were checked for a match, and a repeat took one type.

**Fix.** `erasure.NotFound` judges every key. The command exits with 1, Go returns `CodeNotFound` with the erasure's time, and the API replies `"status": "not_found"` and `"found": false`.
`erase --repeat` needs no type, and the printed steps give none. With a type, it names what it has left out.

| Rejected | Why |
| --- | --- |
| 404 from the API for every key | Most people who ask to be forgotten have no recent events. A caller that retries until it gets 200 would never end. Go has no reply to carry the result, so there it is an error. |
| Repeat all types though one is named | An erasure can't be undone, and the operator may be keeping the order of schema changes. |
| Exit with 1 if types were left out | The last release's manual has one command for each type, and the first would fail. |

**Found in the fix, by an independent tester.** A key that only other entities hold, such as a payee, was found by the search that removed it, and that was noted only at the erasure's end.
So a rerun of a killed call reported it as matching nothing. So did a file that had its holder too, since that is dropped before the search.
Now a new erasure first searches for its keys that have no record, changes nothing, and notes the result with its beginning. That costs such keys a second search.
Noting each match just before its removal needs none, but can't help the file. A key whose only holder was erased by an earlier call, or by an earlier slice of a file that overflows the blocklist, still matches nothing, since nothing holds it.

**Test.** `TestAKeyThatOnlyAnotherEntityHoldsIsFoundWhereverItsErasureIsKilled` in `internal/tools/backfill`, `TestEraseTakesAFileAndReachesSequences` and `TestARestoredBackupAnswersNoCheckUntilItsErasuresAreRepeated` in `internal/proof/e2e`, `TestEraseAndSubmit` in `internal/transport`, and the erasure's test in `internal/daemon/httpapi/rules_test.go`.
