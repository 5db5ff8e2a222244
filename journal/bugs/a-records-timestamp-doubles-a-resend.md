# A resend counts twice if the time is `kafka:timestamp`

State: fixed

Found by an independent tester.

**How it showed.** An outbox sent 20 payments again after two hours, and the card had 40, trusted.

**Cause.** The mapping gave the resend a new time. That was refused only for change records.

**Fix.** It is ambiguous in every record, until `--verbatim time`. See [the decision](../ambiguous-records.md).

**Test.** `TestAnAmbiguousRecordIsRefusedOrFlaggedUntilTheMappingSettlesIt`, `TestAMappingReachesARecordsKeyHeadersAndTimestamp`.

**Cost.** A stream with that mapping is flagged after the upgrade until it is given the flag, or another time.
