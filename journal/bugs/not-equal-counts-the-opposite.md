# `where: {outcome: != ok}` counted the opposite

State: fixed

**Found by** an independent tester, writing a first schema as a new user would.

**How it showed.** `lately schema check` called the file valid. With one payment ok and three declined, the counter said 1, complete. `! ok`, `!not ok` and
`!in [ok, pending]` did the same.

**Cause.** YAML reads a word that begins with `!` as the tag of the value after it. The schema's reader took each node's text and never looked at its tag.

**Fix.** One walk over the document refuses every tag but YAML's own, with the line and the cure. It covers keys and whole mappings too, and the files of `--mapping`,
which share the reader. `!!str 007` still works.

A first thought was to test the node's style for "tagged". A trial showed that the library leaves that bit off for the bare tag of `! ok`, so the test is on the tag's text.

**Siblings.** `<> ok`, `== ok` and `not ok` are plain text to YAML, so the object counted nothing, and said complete. They are refused unless quoted. That also refuses an
unquoted `not found`, which has two readings. A cluster that has such a schema keeps it and starts.

**Tests.** `TestErrorsNameLineAndCause` and `TestTextThatLooksLikeAnOperatorCanBeQuoted` (`internal/schema`).

**Cost.** None at run time. An object that was defined so holds the wrong events, and needs a new name and a fill.
