# An unknown enum number in a list became a member

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A `repeated` enum had a number that its schema lacked. The set got the member `Signal has no value 2`, and the true name had 0, complete.

**Cause.** An element's mark has the path `signals.0`, which was compared with the column `signals`. So no mark of an element counted, be it of a rounded float or a cut time.

**Fix.** `isReadFrom` matches the marks within a list's column.

**Test.** `TestAListsElementIsJudgedAsASingleValueIs` in `internal/ingest`.
