# A schema file without a version puts back an old rule

State: fixed

Found by a review of the code, in release 1bcdac62, and shown by an independent tester.

**How it showed.** One person tightened `attempts > 10` to `> 3`. Another added a value to an older copy that had no `# version` comment, and the rule went back to 10 with exit code 0.

**Cause.** Only the comment said what a file was based on. That had been listed as a limit when the catalog kept no earlier versions, and it has kept them since.

**Fix.** If a file without the comment alters a check's value, or removes a requirement, `schema apply` compares that change with the way back to each earlier version that the catalog has. A match is refused, and a true revert gives the present version's comment.
The first version refused any setting that went back, which stopped scripts that move an object to disk and back, though that changes no answer.

**Test.** `TestAStaleFileUndoesNoOtherChange` in `internal/daemon`.

**Cost.** Such a file takes one request for each earlier version. A revert in version control needs the comment for one apply.
