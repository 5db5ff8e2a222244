# An export whose addresses couldn't be read counted for no network

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** MySQL's `INET_ATON` stores an address as a number. An import of 50 such rows said nothing, and their network had 0, complete.

**Cause.** `ip_prefix` gives null for other text, which suits one odd event. The reader asked only whether a derived field's sources had columns.

**Fix.** A file or a new stream is refused if a derived field that objects need is null in every record that has its sources, until `--nullable` names it. If only some are, a note counts them. An expression with a `null` of its own is left out, since a file of one kind of event may rightly never have a value.

**Since.** `ip_prefix` [reads decimal numbers](an-address-as-a-number-counted-for-no-network.md), so the refusal is left for other forms, such as hexadecimal.

**Test.** `TestDataThatNeverGivesADerivedKeyIsRefused` in `internal/ingest`.
