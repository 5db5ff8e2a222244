# A restore revokes the first admin token although it could not print the next

State: fixed

Found by an independent tester. Release 18b4357 passes, and so does eda9bf6: revoking the first tokens in every restore (27384ce) caused it.

**Steps.** Back up a cluster that has certificates. Start empty nodes, and run `lately restore DIR > /dev/full` with the first admin token, as with a log on a full disk.

**Expected.** The restore fails before it revokes anything, and can be run again.

**Seen,** in 3 of 3 runs. It exits 0, and no token that the operator has is accepted. The rescue by the nodes' certificate in `docs/security.md` works, but neither the command nor `docs/backup.md` points to it.
With the output in a file, the printed token works.

A sibling: kill the restore 3 to 8 ms after it has printed the token. "If it is interrupted, run it again" then ends in `unauthenticated`, and the cluster still serves nobody.
It finishes if it is run with the printed token, which the error doesn't say.

**Cause.** `OnNewAdmin` in `cmd/lately/backup.go` dropped the error of `Fprintf`, and `FirstTokens.revoke` in `internal/tools/backup/tokens.go` went on.

**Fix.** If the token can't be printed, the restore fails before it revokes any. The next run revokes the token that nobody got. A restore that is refused as `unauthenticated` says to give the token that an interrupted one printed.

**Limits.** Output that is written and then lost, as to `/dev/null`, can't be noticed. The rescue by the nodes' certificate covers that.

**Test.** `TestARestoreThatCannotPrintTheNextAdminTokenKeepsTheFirst` in `internal/daemon`. For the sibling it gives an unknown token, and kills nothing.

**Cost.** None.
