# A cut-off node refuses new tokens, and misleads `drain`

State: open

Found by an independent tester.

**How it shows.** A node that was cut off from its peers gave a final 401 for a token that had been created since. As the first address of `lately drain` or `remove`, it made the command fail falsely, or report a drain that had not finished.

**Cause.** `lookUpToken` (`internal/server/tokens.go`) stays `upToDate` once it has been. `drain.Await` polls the first node that answers, and ignores the version of the map in the drain's reply.

**Lead for a fix,** untried. Answer 503 when a look-up reaches no majority, and accept only a map of at least that version.

**Test.** `TestKnownACutOffNodeIsRemovedThoughItIsTheFirstAddress` in `internal/server`.
