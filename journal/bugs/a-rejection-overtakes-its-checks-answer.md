# A counted event ended rejected, with no log line and no flag

State: fixed

**Found by** an independent tester, in release 1bcdac62, with a fifth of the datagrams lost: 36 and 62 of 1,000 events that were within a second of a limit of time.

**Cause.** An answer waits for a secondary, so the write's outcome could reach the client first. The save then ended without knowing that an answer would count the event, and the caller was told `unknown`.

**Fix.** A check whose save has already ended rejected fails with that rejection. The node that counted the event also [owes](../debts.md) its mark, since racing checks may have counted it.

**Test.** `TestACheckFailsIfItsEventsRejectionOvertakesItsAnswers`, in `internal/client`.

**Cost.** None.
