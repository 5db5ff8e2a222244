# A consumer with too few rights left a stream that nobody read

State: fixed

`lately consume --check` needs the rights `read` and `write`. With only `stream` it registered its stream, and stopped at the first record. A minute later that stream's lag would have flagged every answer that it may feed.
`--dry-run` didn't show it.

**Fix.** The command asks for its token's rights before it does anything else.

**Test.** `TestATokenThatCannotCheckRegistersNoStream`.
