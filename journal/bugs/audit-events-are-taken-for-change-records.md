# Ordinary events with `op`, `source` and `before` are refused as change records

State: open

Found by an independent tester.

**Steps.**

1. Start three nodes, with the fields `card` and `amount` and a counter by card.
2. Put three events like this in a topic, and one in a file:
   `{"id": "s1", "time": NOW, "card": "c1", "amount": 1, "op": "change_email", "source": "web", "before": {"email": "a"}, "after": {"email": "b"}}`.
3. Run `lately consume --dead-letter dead --ignore op,source,before,after`, and `lately import --dry-run` with and without that `--ignore`, and with `--changes insert,update,delete,snapshot`.

**Expected.** They count, as they do through `/v1/events`, or some flag makes them count.

**Seen.** Each is a dead letter or a bad row: "it is a change record of an unknown kind". The card has none of the three, and is incomplete. No flag helps, and `repair` uses the same reader.
A CSV ledger with the columns `op,source,before,after` has the same refusal for each row whose `before` is empty. It shows in every run. With `op` called `action`, all count.

18b4357 passes: the fix of change records caused this, so such a running stream stops counting at the upgrade.

**Cause.** `envelope.change` (`internal/ingest/changes.go`) takes any `op` beside a `source` of any kind, and an object or null in `before` or `after`, for Debezium's envelope, and returns `unknownChange`. `plan.cluesIn` collects clues whatever `--ignore` says.
