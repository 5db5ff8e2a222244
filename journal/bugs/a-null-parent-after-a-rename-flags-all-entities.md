# A null parent flags all entities after a rename

State: fixed

Found by an independent tester, before any release had it.

**How it showed.** With `--rename price.amount=amount,total.amount=amount`, a record with `"total": null` made every sum incomplete.

**Cause.** A field was null only if the parents of all its columns were, so that an unset member of a oneof would hide no rename in the one that is set. But after a rename, a record has only one of the parents.

**Fix.** One null parent is enough, unless an undeclared value lies where another column could have moved (`internal/ingest/nullparents.go`). To ask only whether another
parent is an object was rejected, since it misses the rename of that parent.

**Test.** `TestNothingElseStandsInForARenamedColumn`.

**Cost.** A record with one null parent and an undeclared object beside it is still flagged, unless `--ignore` names that object. Beside a null parent, a column that moves to a shallower place isn't noticed.
