# A sound stream stops at a new column, after a move, or when its token expires

State: fixed

Found by an independent tester.

**How it showed.** Consumers exited at a Protobuf schema with `confluent.field_meta` and no import, at `--flatten data,payload` after a move to a mirror, and at the end of an OAuth token with no `expires_in`.

**Cause.** The compiler needs an option's declaration, and the registry doesn't. A move restarts the count by which a stream is new. The OAuth library keeps a token without a lifetime for good.

**Fix.** Custom options are dropped before compiling. A stream that has moved is established. Such a token is fetched for each login. The refusal of a new `data.id` beside `id` stays, and prints both renames; the manual says so. Two columns with one JSON name, as `line_1` and `line1`, stopped a stream too. The compiler has no switch for that check, so the second is compiled under another name.

**Test.** `TestACustomOptionNeedsNoImport`, `TestTwoProtobufColumnsMayHaveOneJSONName`, `TestAStreamIsNotJudgedAsNewAfterAMoveToItsMirror`, `TestATokenIsKeptUntilItIsAboutToExpire`.

**Cost.** One call to such a token endpoint for each connection.
