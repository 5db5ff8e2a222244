# After a change of fields, a changed event is a `duplicate`

State: open

Found by an independent tester.

**How it shows.** A field was added, and a saved ID came again with other values. It got `duplicate` in place of `id_conflict`. A fill from a file with amounts 100 times too high was marked complete.

**Cause.** A fingerprint covers the fields that were declared, so `store.recognise` (`internal/engine/admit.go`) and `Job.fingerprintsComparable` (`internal/tools/history/fill.go`) skip the comparison for events from before the change.

**Lead for a fix,** untried. Keep the earlier lists of fields in the schema, and compare under each.

**Test.** `TestKnownAChangedEventConflictsAfterANewField` in `internal/proof/e2e`.
