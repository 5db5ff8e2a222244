# No flags read R's CSV rightly if it has both Namibia and a missing value

State: open

**Found by** an independent tester of [the fix that deleted the guess](nulls-and-keys-are-confused.md), which causes it.

**How it shows.** A column has `"NA"` in quotes and a bare `NA`, as R writes them. The import is refused. With `--null-values NA` Namibia is lost, and with `--verbatim country` the missing
value becomes a country.

**Cause.** In a verbatim field, `--null-values` applies only to `NULL` and its like.

**Lead for a fix.** Take a bare cell that `--null-values` lists for absent in a verbatim field too. That alone would lose Namibia in a file without quotes, so it was not done.

It has no test yet.
