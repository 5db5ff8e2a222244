# A check was told `duplicate` for an event that was too large to send

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A schema had about 1,000 sequences of 32 strings, which is within its limits. A check saved first an event whose strings had 1 KiB each, so its updates came to over 31 MiB. The reply was `duplicate` and trusted, with a count of 0, for each of three new IDs.

**Cause.** The encoder noted that the write was too large, and only the end of a caller's own write read that note. A check's write ends by another path, which sums up the event's updates. It had none, and an event with no fresh update counted as a duplicate.

**Fix.** The summary, which every path uses, rejects such an event with `too_large`.

**Test.** `TestAnEventThatIsTooLargeToSendIsNeverAcknowledged` in `internal/daemon/httpapi`.
