# Beside a crash, the resend of a check's event with a long string is `rejected` without `may_count`, and counts

State: open

Found by an independent tester.

**Steps.**

1. Start three nodes, with a string field `merchant` and a named check of a counter by `card`.
2. From 24 threads, send the check with `"save": "after"` and `"timeout_ms": 300` to a random node. Each event has a new card, and a `merchant` of 2,000 bytes.
3. Send each event at once to `/v1/events` at a random node.
4. Kill a node, start it after 4 s, and wait 5 s. Do that six times.
5. Ask about the cards whose resend was `rejected` with no `may_count`.

**Expected.** Those cards count 0.

**Seen.** Every one of them counts: 45 and 44 in two runs, of about 26,600 and 19,700 events. The check had said `unknown` for 43 in each run, and `pending` for the rest.
With no kill, all 23,261 resends had `may_count`.

18b4357 has it for every such resend: the fix is incomplete.

**Cause.** From reading: `Write.lookupsLeaveDoubt` (`internal/client/lookup.go`) takes a shard's `TooEarly` for proof that the event won't count. After a failover the lookup can come before the event, which the check's node or a standby is still trying to save.
