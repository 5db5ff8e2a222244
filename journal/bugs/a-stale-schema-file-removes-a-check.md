# A stale schema file removes another team's check

State: fixed

Found by an independent tester.

**How it showed.** Two teams each added a check to the output of `lately schema`. The second `schema apply` removed the first team's, and exited with 0. That team's calls got `not_found`.

**Cause.** A file is the whole schema, and only removals that discard data needed consent. The printed file named its version, and nothing read that.

**Fix.** Both the command and the node apply two rules:

- Removing a check or a value needs `--allow-drop`. This also covers files that were never printed, such as two branches of one repository.
- A file whose `# version N` is older than the cluster's may only add things, even with `--allow-drop`. That covers a threshold that is put back, and a stale file that also drops something on purpose.

Refusing every file with an older number was rejected: someone who prints the schema once and keeps adding to that file does no harm. A file with a newer number is allowed, since it is how changes are repeated after a restore.
Merging the two edits would need every earlier version in the catalog.

**What it can't see.** A file without the comment can still put back an older definition of a value. Only the difference that the command prints shows that.

**Test.** `TestAStaleFileUndoesNoOtherChange` in `internal/daemon`, and the first test in `internal/proof/e2e/schema_test.go` for the command.
