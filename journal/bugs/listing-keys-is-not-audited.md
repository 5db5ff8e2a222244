# Listing a shard's keys is not audited

State: open

Found by an independent tester.

**How it shows.** `lately repair --dry-run` reads every entity of a period, which needs `admin`. The audit log has only its `GET /v1/jobs`.

**Cause.** Only `Worker.write` (`internal/serve`) calls `audit`, and an inspection is a read.

**Lead for a fix,** untried. Audit each read for which `rightToAsk` demands `admin`.

**Test.** `TestKnownListingKeysIsAudited` in `internal/server`.
