# A quote in a database's tab-separated text swallows rows

State: fixed

Found by an independent tester.

**How it showed.** In PostgreSQL's text, one memo began with a quote, and another ended in an inch mark 500 rows later. The import succeeded with 500 of 1,000 rows. A key written as `"Joe's"` lost its quotes.
After the first fix, another tester lost the same 500 rows of unquoted text between bars.

**Cause.** That text has no quoting, but Spark's and Excel's tab-separated files do, and one reader serves both. The two memos made a valid quoted cell.

**Fix.** Both cases have two readings, so the row is bad, and the message names the cure.

- Between tabs or bars, a quoted cell may not join lines whose first and last are each a whole row by themselves.
- Under `--backslash-escapes` and a header without quotes, a string may not be in quotes that it doesn't need.

**Not built.** Reading such lines as rows would let a shopper's memo add events to a file that does quote. The first rule isn't applied to commas or semicolons, since an address can have as many as a row.

**Test.** `TestAQuoteThatMayBeTextBetweenTabsIsRefused` and `TestAQuoteThatMayBeTextBetweenBarsIsRefused` in `internal/ingest`.

**Cost.** Such a table must be exported as CSV or JSON.
