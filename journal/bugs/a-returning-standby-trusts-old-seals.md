# A standby that returned from an outage trusted old seals

State: fixed

**Found by** an independent reader of the [sealed switch](../a-sealed-switch.md).

The standby's region also has the archive, and fails in the middle of a switch. The operator releases the first region, which serves for hours and can archive nothing. Then the other region returns by itself.
Its `lately standby` found a begun promotion and every seal, and opened within 2 seconds, with no gap, unless the first region had archived its release by then. Callers moved to a cluster that lacked those hours.
Before seals, it waited out the lease, which gave the first region over 20 seconds to be heard.

**Fix.** Seals count only while the archive's newest entry is under 30 seconds old. A sealed region that is in touch goes on logging the time. With older seals the promotion waits out the lease, sees a release that arrives meanwhile, and otherwise opens with the usual gap.

**Tests.** `TestAStandbyThatReturnsToOldSealsWaitsOutTheLease`.
