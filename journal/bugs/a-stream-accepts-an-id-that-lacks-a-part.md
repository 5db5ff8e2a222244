# A stream drops different events as duplicates if they lack a column of `--id-from`

State: fixed

**The last fix** is [one rule for all records](../needed-values.md). Each part of an ID is a needed value. One record without it flags every object that takes the record, whatever its other columns
are called, and also if it is an update. `--absent` explains an optional part. Tests: `TestARecordsLacksDependOnlyOnItAndTheMapping` and `TestARenamedPartOfTheIDMakesAnswersIncomplete`.

The rest of this file is from before that fix, and names code and tests that it has deleted.

Found by an independent tester. Release 18b4357 has it too.

**Steps.** One session has 50 equal attempts, numbered in the column `attempt`. Run `lately consume --id-from session,attempts`. Or spell it rightly, and let the producer rename the column to `attempt_no` later.

**Seen,** in every run. The count is 1 of 50, and complete, with no warning or dead letter. An import of the same records is refused.

**Cause.** A missing column is empty text in an ID. A stream's trial and its watch for renames looked only at the schema's fields.

**Fix.** Both are in `internal/ingest/idparts.go`.

- A new stream is refused if none of its first records has the column. `--absent COLUMN` says that only some records have it. An established stream gets a warning.
- Two events that lack the column, share their ID, and differ in an ignored column of a similar name make their period incomplete. That needs no count, so one pair is enough.

**What that fix left.** A rename to an unrelated name isn't noticed, as with a field. Nor is a pair that lies across a restart or two consumers, or over 50,000 such events apart, or whose column is null in a change record, or one of which is an update.
An ID that lacks a part also differs from the one that a check sent, so that event counts twice until a pair shows the rename. To reject every record that lacks a part would stop streams with an optional one, which earlier releases accept.

**What ended it.** No pair and no similar name is needed any more. The first record that lacks a part is saved and flagged, so a stream with an optional part goes on, and `--absent` ends its flag.

**Cost.** A new stream whose first records all lack an optional part needs `--absent`, which `TestAStreamConfirmsAnAvroDateThatComesAfterItsFirstEvent` now gives. A resend that lacks an optional part, and has changed
a column of a similar name, flags a healthy stream until that column is given to `--ignore`.

**Regressions and a gap of the fix,** found by an independent tester.

- If the part is also a field, the `--absent` that the refusal asks for turned off that field's watch, so a set had 0 of 50 members, complete. Such a field is now watched once it has come, as one with `--rename` is.
- Where a connector leaves nulls out, one update of a pending row flagged a healthy stream, if a column of a similar name changed. An update is now no evidence. So a rename that shows only in updates is noticed only if the part is a field too.
- The printed cure failed for an export that spans the rename: with the new name the old rows shared an ID, and with the old name the repair ended the flag and left 1 of 50. Files now get the same check of pairs,
  and are refused with the `--id-from` that names both columns. That also refuses a file in which a resend has changed such a column, until it is given to `--ignore`.
- A file with no column at all for an optional part is still refused, even with `--absent`. To accept it would let an export with the part under an unrelated name lose rows. One null settles it.
- The files' check missed Parquet's timestamps, which were kept from the survey, and its plain bytes, which all read as the same malformed text. A repair ended the flag and left 1 of 50. Both are now compared (`watchIDParts` in `parquet.go`).
  Timestamps are compared to the millisecond, as an ID from Parquet has them, and binary values of over 8 KiB still look equal.
- The advised `--id-from` has one more part, so an old row's ID changes from `s/1` to `s/1/`. A growing file that was imported with `--disjoint` then counted its old rows twice: 100 for 50, complete.
  The refusal now says that such rows need a repair. Nothing stops an operator who imports them with `--disjoint` anyway, since that flag is trusted.

**Tests.** `TestEventsThatShareAnIDForLackOfAPartAreNoticed`, `TestAFieldThatIsAnOptionalPartOfTheIDIsWatchedOnceItHasCome`, `TestARenamedPartIsNoticedInParquetTimestampsAndBytes` and `TestAnExportThatSpansTheRenameOfAPartNeedsBothNames` in `internal/ingest`.
`TestANewStreamIsRefusedIfItsRecordsLackAPartOfTheID` and `TestARenamedPartOfTheIDMakesAnswersIncomplete` in `internal/proof/e2e`.

**A regression.** An independent tester found that a small, established stream was refused as new if its backlog had more tombstones than it had ever taken records, with this check or that of `--changes`.
The backlog's skipped records were counted as taken ones. A stream now passes with a warning if an event is found among the records that it has taken (`TestTombstonesInItsBacklogDoNotMakeAStreamNew`).
If the brokers have deleted all of those, it can still be refused, and the message names the flag that settles it.
