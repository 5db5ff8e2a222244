# A revoked token works after a promotion, can be added again, or still locates

State: fixed

Found by an independent tester, in release de77b3aa.

**How it showed.** After `promote --without-archive`, a token worked that had been revoked before the printed time, and a second run with the archive didn't revoke it. After any promotion, a revoked token could be added again. A revoked Go client still got answers to `Locate`.

**Cause.** The follower mirrored the tokens only after the log. The catalog's list of revoked tokens was neither archived nor mirrored. An empty query needed no right.

**Fix.** The follower mirrors the catalog after it has fetched each batch of log, and before it applies that. The archive has the revoked tokens' fingerprints, and a standby, a restore and each run of `lately promote` revoke them. A session with no valid token may ask nothing. It stays open, since its holder may still have pending events to mark as missing.

Mirroring once before a catch-up would not do: the log that is read later may pass a revocation.

**Test.** `TestRevocationsSurviveAPromotionWithoutTheArchive` in `internal/proof/e2e`, which failed before.

**Cost.** A standby lists the catalog twice as often. An archive of the last release has only the revocations of about its last two minutes with any, so its older revoked tokens can be added again.
