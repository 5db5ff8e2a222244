# Files lose rows above a header, and fields

State: open

Found by an independent tester.

**How it shows.** After `sort -u`, 70 of a CSV's 100 rows counted. A corrected row from `--rejects` lacked the field that its folder had given. Of two `--rename` flags for one column, the first was dropped. All exited with 0.

**Cause.** `detectFormat` (`internal/ingest/format.go`) takes rows above the header for titles, `reportBadRow` (`cmd/lately/files.go`) writes only the row's text, and `Mapping.AddFlags` keeps renames in a map.

**Lead for a fix,** untried. Refuse the first and the last, and write the folder's fields to the rejects.

**Test.** `TestKnownRowsAboveAHeaderAreNotSkipped` in `internal/ingest`; `TestKnownRejectsKeepTheirFoldersFields` in `internal/proof/e2e`.
