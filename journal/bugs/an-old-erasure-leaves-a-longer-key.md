# The last release's erasure leaves a key of two fields in an upgraded cluster

State: fixed

Found by an independent tester.

**How it shows.** After the switch to rules 6, the last release's `lately erase` of an account with `key: [bank, number]` exits with 0, and its gateway answers 200. A device's sequence still has the bank and the number. The present command and gateway remove both.

**Cause.** The search for items runs in the caller, and the last release's [looks only for keys of one field](a-key-of-two-fields-stays-in-items.md). The shards can't tell which version searched.

**Fix.** Each command of an erasure has a flag by which its sender says that it searches for longer keys. A primary refuses one without the flag, if sequences or lists hold that type's keys, and names the cure.
The check is made on admission and not on applying, and the last release ignores the flag, so both releases apply the entry alike. An erasure begins with such a command, so nothing has changed by then.
A repeat with `--as-of` has first put the key on the blocklists, as the present program would.

**Cost.** The last release's programs can't erase such keys once the key's primary is upgraded, and the present ones can't until the switch.

**Test.** `TestTheLastReleaseIsRefusedOnlyAnErasureThatWouldLeaveItsKey` in `internal/proof/e2e`, which was marked as expected to fail before.

`TestTheLastReleaseIsRefusedOnlyAnErasureThatWouldLeaveItsKey` went with [the code that served an older release](../serving-only-the-last-release.md).
