# A row that an import left out is later called already saved

State: fixed

Found by an independent tester.

**How it showed.** Two days' files numbered their rows from 1. The dry run passed, the import saved all but one row and failed, and 11 minutes later the same command exited with 0. The row was still missing.

**Cause.** The comparison didn't ask about the ID of a row outside every span, so the clash showed only while sending. The note was marked done all the same, and a rerun trusts a finished note.

**Fix.** The comparison asks about every new row's ID (`findConflicts`). If a conflict still turns up while sending, the note stays unfinished, and the command prints a repair. The messages name `--id-from`, where one had named `--force`, which didn't help.

**Test.** `TestAClashOfIDsIsFoundBeforeAnythingIsSaved`, `TestAnImportThatLeftARowOutIsNotNotedAsDone`.

**Cost.** One query for every 256 new updates. Under `--unique-ids` such a clash is refused too.
