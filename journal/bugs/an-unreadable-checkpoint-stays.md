# A checkpoint that can't be read is never replaced

State: open

Found by an independent tester.

**How it shows.** A primary's checkpoint gave EIO. A copy that needed it never caught up, and nothing was logged.

**Cause.** `sendCheckpoint` (`internal/node/transfer.go`) writes a new one only after `ErrDamaged`, and a failed read is passed on as it is.

**Lead for a fix,** untried. On a running node, take any failed read of its own file for damage.

**Test.** `TestKnownACheckpointThatCannotBeReadIsReplaced` in `internal/proof/e2e`.
