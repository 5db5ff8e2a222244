# Listing a shard's keys is not audited

State: fixed

Found by an independent tester.

**How it shows.** `lately repair --dry-run` reads every entity of a period, which needs `admin`. The audit log has only its `GET /v1/jobs`.

**Cause.** Only `Worker.write` (`internal/requests`) calls `audit`, and an inspection is a read.

**Fix.** Each read for which `rightToAsk` demands `admin` is logged as the act `inspect`. Repeats are counted together, as other acts are.

**Test.** `TestListingKeysIsAudited` in `internal/daemon`.
