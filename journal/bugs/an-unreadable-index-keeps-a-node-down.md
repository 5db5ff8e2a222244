# One unreadable data file keeps a whole node from starting

State: open

Found by an independent tester.

**How it shows.** Every read of one data file's index fails with EIO, and the shard has two good copies elsewhere. The node exits at every start, so all its shards lack a copy. Nothing is lost. The last release started, and had that copy refilled.

**Cause.** `loadCopies` in `internal/store/open.go` ends the start at any failed call, so that [a passing error deletes no copy](a-read-error-deletes-a-copy.md). It can't tell a lasting error from a passing one, and doesn't know whether a peer has the data.

**Fix.** None was tried yet. Start with that copy stopped, and keep its files and its vote until they can be read or a peer has replaced them, as a running node does.

**Workaround.** If the other nodes are healthy, delete the file that the error names, and start the node. The error says so.

**Test.** `TestKnownAnUnreadableDataFileKeepsANodeDown` in `internal/store`.
