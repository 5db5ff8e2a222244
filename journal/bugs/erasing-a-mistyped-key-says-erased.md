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

**Test.** `TestEraseTakesAFileAndReachesSequences` and `TestARestoredBackupAnswersNoCheckUntilItsErasuresAreRepeated` in `internal/proof/e2e`, `TestEraseAndSubmit` in `internal/transport`, and the erasure's test in `internal/daemon/httpapi/rules_test.go`.
