# Some pages contradicted each other or the product

State: fixed

Found by a review of the tests and the manual, and by an independent tester who followed the pages.

**How it showed.** The pages disagreed on deadlines, on when a check leaves a silent primary, on what `rejected` means, on default timeouts, on which calls a gateway serves and on retrying `overloaded`. The restore in `docs/backup.md` lacked its addresses, the failover in `docs/cli.md` killed the only node that the command knows, and several pages' examples shared the ID `e1`, so a later one got `id_conflict`.

Four faults were the product's. `lately help nonsense` exited with 0. A format with `%I` and no `%p` was refused for lack of a year. A saved request with `timeout_ms` was called damaged. A schema took `{gt: 200, lt: 100}`, and its object stayed 0.

**Cause.** The text was not changed with the product, and only the runbooks and the Kafka page ran as tests.

**Fix.** Each disagreement was settled by reading the code, and the wrong page corrected. Each page has its own IDs and cards. Those that came from bugs, such as a first send's `duplicate` or a stream's lateness, have their own files here. The four faults are fixed, and an empty range is refused, though a running cluster keeps its schema.

**Left as it is.** No `--time-format` reads a zone before the year, or milliseconds after a colon. Such a time is refused, and reading it would be a new format.

**Test.** `TestTheManualsShellExamplesRunInOrder`, `TestNoTwoPagesShareAnEventID` and `TestHelpForNoCommandFails` in `internal/proof/e2e`, and cases in the tables of `internal/ingest` and `internal/schema`. Each failed before. The Go, Python and Java snippets are checked only for their IDs.

**Cost.** None.
