# A standby that returned from an outage trusted old seals

State: fixed

**Found by** an independent reader of the [sealed switch](../a-sealed-switch.md).

The standby's region also has the archive, and fails in the middle of a switch. The operator releases the first region, which serves for hours and can archive nothing. Then the other region returns by itself.
Its `lately standby` found a begun promotion and every seal, and opened within 2 seconds, with no gap, unless the first region had archived its release by then. Callers moved to a cluster that lacked those hours.
Before seals, it waited out the lease, which gave the first region over 20 seconds to be heard.

**Fix.** A release must first [revoke the seal in the archive](../a-sealed-switch.md#the-way-back), and a standby that finds that stays closed. While the archive is away the region stays sealed, so the seals are as true on the standby's return as they were.
At first, seals counted only while the archive's newest entry was under 30 seconds old. That missed a shorter outage.

**Tests.** `TestAStandbyWhoseSealIsRevokedOpensOnlyOnTheOperatorsWord` and `TestASealedRegionThatIsCutOffStaysSealed`.
