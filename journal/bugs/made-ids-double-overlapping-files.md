# `--make-ids` doubles the rows of overlapping files

State: fixed

Found by a code review, and shown by an independent tester.

**How it showed.** Two exports that overlapped gave 14 for 10, with a note and exit 0.

**Cause.** Equal rows in two files may be one event or two, and the reader guessed two.

**Fix.** It refuses such files, until the operator cuts them apart or states with `--parts` that they are parts of one export.

**Sibling.** `make-ids` and `absent` in a `--mapping` file were unknown to the import's own checks, which read only the flags. A job merges the two first.

**Across commands.** Two equal rows that went to two commands counted once. That was first called inherent, since the second command's input is the same as that of an overlapping export. But that shows
only that the count can't be found, and the silence was a choice. The notes recognise a rerun, a longer export, and files that have all of one earlier import in any order. Any other row that the
cluster has already is refused, until `--overlap` says that it is the same event, or the parts go to one command. A file with all of an earlier one's rows is still taken to repeat it.

**Cost.** Overlapping exports with `--make-ids` need `--overlap`.

**Test.** `TestEqualRowsAreNumberedAcrossFiles` in `internal/ingest`; `TestMadeIDsThatRepeatAPartOfAnImportAreRefused` and `TestMadeIDsOfARerunOrALongerExportNeedNoFlag` in `internal/tools/backfill`.
