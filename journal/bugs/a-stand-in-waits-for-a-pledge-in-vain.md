# A stand-in waits for a pledge in vain

State: fixed

Found by an independent tester, in the simulator.

**How it shows.** A zone is cut off machine by machine, and checks have a timeout of 50 ms. In 12 seeds of `TestAZoneThatIsCutOffMachineByMachineFailsHardlyACheck`, 0 to 19 of about
20,000 checks failed, 40 in all. Three seeds exceed its limit of 4, which none did before [the tail](../the-tail.md). No answer is wrong.

**Cause, for a part of those.** A stand-in answered a read only under a pledge that began after it. The other secondary renewed none while it heard the primary. So until the old pledge
had run out, within 100 ms, reads waited for a renewal, although a tail exchange would have served them.

**What was tried.** A read also asked for a tail exchange once the pledge was older than two round trips. Failures fell only from 40 to 30, and three seeds still exceeded the limit.
In an ordinary failover the stand-ins then made about 470 exchanges for 3,000 checks, which `TestNoCheckOfACrowdNoticesAFailedNode` forbids.

**Fix.** [There are no pledges any more](../electing-at-once.md#pledges-are-gone). A stand-in asks where the other log ends, and that copy always replies.
That didn't lower the zone's count: 12 seeds failed 63 checks just before revocable leases, and 68 without pledges. So those have other causes, which weren't traced.

**Test.** `TestAStandInAnswersAtOnceWhileTheOtherSecondaryHearsThePrimary`, in `internal/proof/sim`.
