# The advised --nullable ended the flag of numbers that were saved as 0

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** Half of some proto3 records had no `score`, and the rest had 80. The consumer flagged them, and advised `--nullable score`. After that the lowest was 0 and the mean 42, complete. `--zero-is-null` ended the flag too, though the zeros stayed.

**Cause.** An unset number was reported as a null, and saved as 0.

**Fix.** It has its own flag, `unset score`. `--verbatim` confirms the 0, and ends it. `--zero-is-null` reads later records as having none, and the earlier ones need a repair. `--nullable` says nothing of it.

**Cost.** A Protobuf stream that had `--nullable` for a number is flagged again, until it has one of the other two. A flag that the earlier release raised keeps its name, so `--nullable` still ends that one.

**Test.** `TestOnlyConfirmingAZeroEndsTheFlagOfAnUnsetNumber` in `internal/ingest`.
