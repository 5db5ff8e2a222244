# No flags read R's CSV rightly if it has both Namibia and a missing value

State: fixed

**Found by** an independent tester of [the fix that deleted the guess](nulls-and-keys-are-confused.md), which causes it.

**How it shows.** A column has `"NA"` in quotes and a bare `NA`, as R writes them. The import is refused. With `--null-values NA` Namibia is lost, and with `--verbatim country` the missing
value becomes a country.

**Cause.** In a verbatim field, `--null-values` applies only to `NULL` and its like.

**Fix.** `--quoted-text` states that a cell in quotes is never a missing value, and the refusal of such a cell names it.

Taking a bare cell that `--null-values` lists for absent in a verbatim field was rejected: it would lose Namibia in a file without quotes, which those two flags read rightly.

**Test.** `TestAnRFileHasNamibiaAndAMissingValue` in `internal/ingest`.

**Cost.** One more flag.
