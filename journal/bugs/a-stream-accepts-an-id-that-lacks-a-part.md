# A stream drops different events as duplicates if they lack a column of `--id-from`

State: partly fixed

Found by an independent tester. Release 18b4357 has it too.

**Steps.** One session has 50 equal attempts, numbered in the column `attempt`. Run `lately consume --id-from session,attempts`. Or spell it rightly, and let the producer rename the column to `attempt_no` later.

**Seen,** in every run. The count is 1 of 50, and complete, with no warning or dead letter. An import of the same records is refused.

**Cause.** A missing column is empty text in an ID. A stream's trial and its watch for renames looked only at the schema's fields.

**Fix.** Both are in `internal/ingest/idparts.go`.

- A new stream is refused if none of its first records has the column. `--absent COLUMN` says that only some records have it. An established stream gets a warning.
- Two events that lack the column, share their ID, and differ in an ignored column of a similar name make their period incomplete. That needs no count, so one pair is enough.

**Still open.** A rename to an unrelated name isn't noticed, as with a field. Nor is a pair that lies across a restart or two consumers, or over 50,000 such events apart, or whose column is null in a change record.
An ID that lacks a part also differs from the one that a check sent, so that event counts twice until a pair shows the rename. To reject every record that lacks a part would stop streams with an optional one, which earlier releases accept.

**Cost.** A new stream whose first records all lack an optional part needs `--absent`, which `TestAStreamConfirmsAnAvroDateThatComesAfterItsFirstEvent` now gives. A resend that lacks an optional part, and has changed
a column of a similar name, flags a healthy stream until that column is given to `--ignore`.

**Tests.** `TestEventsThatShareAnIDForLackOfAPartAreNoticed`, and for the rest `TestKnownAPartOfTheIDUnderAnUnrelatedNameIsNoticed`, in `internal/ingest`.
`TestANewStreamIsRefusedIfItsRecordsLackAPartOfTheID` and `TestARenamedPartOfTheIDMakesAnswersIncomplete` in `internal/proof/e2e`.
