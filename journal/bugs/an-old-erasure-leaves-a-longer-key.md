# The last release's erasure leaves a key of two fields in an upgraded cluster

State: open

Found by an independent tester.

**How it shows.** After the switch to rules 6, the last release's `lately erase` of an account with `key: [bank, number]` exits with 0, and its gateway answers 200. A device's sequence still has the bank and the number. The present command and gateway remove both.

**Cause.** The search for items runs in the caller, and the last release's [looks only for keys of one field](a-key-of-two-fields-stays-in-items.md). The shards can't tell which version searched.

**Fix.** None was tried yet. Add a flag to `BeginErasure` by which the caller says that it searches for longer keys, and refuse such a key's erasure without it.

**Workaround.** Upgrade gateways and operators' commands before erasing. For an erasure that an old one made, run the present `lately erase` again, or `lately erase --repeat FILE`.

**Test.** `TestKnownTheLastReleasesErasureLeavesAKeyOfTwoFields` in `internal/proof/e2e`.
