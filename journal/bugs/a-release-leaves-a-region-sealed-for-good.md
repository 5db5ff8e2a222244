# A release could leave a region sealed for good

State: fixed

**Found by** a tester who read the order of a release's steps, and then cut the standby off just after its first answer.

`lately release` said that nothing was released. Every later run was refused, since "the location lacks the promotion's claim". With the standby lost, only a restore was left.

**Cause.** A release asks each standby twice: once to decide on its lease, and once to decide whether to delete its objects in the archive. A standby that failed between the two kept its lease and the seal, and lost its claim.
No seal is revoked without the claim, since that shows the location to be the true archive.

**Fix.** A release deletes no object of a standby whose lease it has kept.

**Test.** `TestAStandbyThatIsLostDuringAReleaseIsReleasedByTheNext`.
