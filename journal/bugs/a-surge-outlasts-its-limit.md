# A surge's worst second answered almost nothing

State: fixed

**Found by** an independent tester, in release 1bcdac62. When 2,000 checks a second rose to 12,000, the worst second answered 218 and 626 in time.

**Cause.** We saw the like on three nodes that shared a core. Each raised its limit by its loops' idle time, which the other nodes were using, and so fell into the overload again and again.
Its measured speed couldn't fall while reads were late, and its first limit was about half of its capacity.

**Fix.** [All three are mended](../a-sale-a-bot-and-a-surge.md#a-surges-first-second). The worst second answered 5,100 in place of 1,700.

**Cost.** For 5 s after its queue has stood twice, a node's limit grows by only a factor of e each second.

**Tests.** `TestASurgesSlowStartDoesNotSetItsLimit`, `TestANodeThatIsSlowerThanItSeemedSoonCutsEnough` and `TestANodeOnASharedCoreDoesNotTakeIdleTimeForRoom`.
