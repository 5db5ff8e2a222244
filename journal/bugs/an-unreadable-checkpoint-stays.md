# A checkpoint that can't be read is never replaced

State: fixed

Found by an independent tester.

**How it shows.** A primary's checkpoint gave EIO. A copy that needed it never caught up, and nothing was logged.

**Cause.** `sendCheckpoint` (`internal/eventloop/transfer.go`) writes a new one only after `ErrDamaged`, and a failed read is passed on as it is.

**Fix.** `Store.Send` reports every failure that is not the receiver's as damage, so the node logs it and writes a new checkpoint from memory. An unreadable file of IDs is left out of that checkpoint, and EIO from an old log entry has the same effect. At start-up a failed read still stops the node, since a passing fault must not discard a good log.

**Test.** `TestACheckpointThatCannotBeReadIsReplaced` in `internal/proof/e2e`.

**Cost.** A passing read error costs one checkpoint.
