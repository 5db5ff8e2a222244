# `--make-ids` doubles the rows of overlapping files

State: fixed

Found by a code review, and shown by an independent tester.

**How it showed.** Two exports that overlapped gave 14 for 10, with a note and exit 0.

**Cause.** Equal rows in two files may be one event or two, and the reader guessed two.

**Fix.** It refuses such files, until the operator cuts them apart or states with `--parts` that they are parts of one export.

**Sibling.** `make-ids` and `absent` in a `--mapping` file were unknown to the import's own checks, which read only the flags. A job merges the two first.

**What is inherent.** Two equal rows that go to two commands count once. The second command's input is the same, byte for byte, as that of an overlapping export or a rerun, which must count nothing. Only an ID in the file can tell them apart.

**Test.** `TestEqualRowsAreNumberedAcrossFiles`.
