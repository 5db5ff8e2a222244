# An unweighted quantile of groups is applied if `of` is an expression

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** With `of: "cents / 100"` on a counter by `cents`, nine payments of 10 and one of 1,000 had a median of 505. With `of: cents` the schema was refused.

**Cause.** The refusal compared the text of `of` with the field's name.

**Fix.** Any `of` that names the field and not the total is refused. A cluster that has such a value still serves it, and its status says to correct it, as for other misleading expressions.

**Test.** The table of refused values in `internal/schema/groups_test.go`.

**Cost.** None.
