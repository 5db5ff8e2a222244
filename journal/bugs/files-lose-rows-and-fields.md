# Files lose rows above a header, and fields

State: fixed

Found by an independent tester.

**How it shows.** After `sort -u`, 70 of a CSV's 100 rows counted. A corrected row from `--rejects` lacked the field that its folder had given. Of two `--rename` flags for one column, the first was dropped. All exited with 0.

**Cause.** `detectFormat` (`internal/ingest/format.go`) takes rows above the header for titles, `reportBadRow` (`cmd/lately/files.go`) writes only the row's text, and `Mapping.AddFlags` keeps renames in a map.

**Fix.** A line above the header that has the header's width, and a digit where the time belongs, refuses the file. A rejected row carries its folder's fields as columns or members. A second value for one name in `--rename` or `--set` is refused.

**Siblings.** The test that `erase --file` uses needs every cell filled, so it would have let a row with an empty cell pass for a title.

**Test.** `TestRowsAboveAHeaderAreNoTitles`, `TestRejectedRowsKeepTheirFoldersValues` and `TestASecondValueForOneNameIsRefused` in `internal/ingest`; `TestRejectsKeepTheirFoldersFields` in `internal/proof/e2e`.

**Cost.** A title that is as wide as the header and has a date in the time's column must be removed. Each row of a partitioned CSV or JSON file is copied once more.
