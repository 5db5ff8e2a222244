# A switch ended a restore's wait for its erasures

State: fixed

An independent tester found it in release 1bcdac62. A backup was restored, a standby was built, and it was promoted before `--erasures-repeated`. It then served an erased entity's row and took backups of it.
The command also said that no vouch or repair was needed, though both were due.

**Cause.** A promoted cluster answers at once, since it should lack only the last seconds' erasures. The promotion didn't ask whether the first region itself still owed some. Its last line went by the seals alone.

**Fix.** The promotion is refused before anything changes. That costs no availability, since the first region answers nobody either. After a sealed switch the command prints the cures of the gaps that the new cluster has inherited.

**Cost.** `promote --without-archive` can't read the first region's catalog, so it can only say, as before, that erasures may be missing.

**Tests.** `TestASwitchDoesNotEndARestoresWaitForItsErasures`.
