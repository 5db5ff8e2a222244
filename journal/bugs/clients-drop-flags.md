# Clients and the status page drop flags

State: fixed

Found by an independent tester.

**How it shows.** Python and Java lack `too_long` and `not_saved_for`. The tables of `lately ask` and `lately check`, and the status page, don't show `refusing_writes`, `may_miss_concurrent` or a stream's lag.

**Cause.** Each has its own list of a reply's members.

**Fix.** Python's and Java's `Result` have the two lists. The command line prints them, and one function gives the flags of a copy to every table and to a bare value's notes. Both boxes of the status page show those flags.

**Test.** `TestTheCommandLineSaysWhereAnEventWasNotSaved` in `internal/proof/e2e`. `TestEveryFormShowsTheFlagsOfACopy` in `internal/tools/display`. `TestPythonSaysWhereAnEventWasNotSaved` and Java's `aResultSaysWhereItsEventWasNotSaved` in `clients`. `TestThePageShowsAnAnswersFlags` in `internal/proof/e2e`.

**Cost.** Java's `Result` has two more components, and keeps its shorter constructor.
