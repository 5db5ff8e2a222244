# Rows with rounded, shifted or corrected times count twice

State: fixed

Found by independent testers.

**How it showed.** An export from a `timestamp(3)` column, which rounds up, counted 4 and 6 of 12 live payments twice. With a wrong `--time-zone`, all 2,000 did. So did three corrected times among 100,000 rows that had been imported.

**Cause.** A ledger finds events by their time, and a span for which the files had no row was ignored. The notes' samples know only imported events, and few of those.

**Fix.** A tally's checksum of the fields doesn't depend on times. `moved.go` uses it to find an earlier import whose events the files all have, a span whose events they have within 3 ms or in another zone, and a span of one event at any time. The import is then refused with a repair. Refusing whenever a span has no row was the other lead, but it would refuse true files of other events.

**What is inherent.** A few corrected rows without the rest of their file, whose old spans have other events too and whose new times lie in no span, look like new events once their IDs are forgotten. Only keeping every ID could tell. Unlike [a partial overlap of made IDs](made-ids-double-overlapping-files.md), such rows match nothing that the cluster keeps, so a refusal would have to meet every import into a cluster that has forgotten an ID.

**Test.** `TestAnExportOfLiveEventsAtOtherTimesIsRefused`, `TestAFileWithAFewCorrectedTimesIsRefused`.
