# An annex left no room for the load that would end it

State: fixed

Found by an independent tester, in the unreleased change that added [annexes](../an-annex-for-new-entries.md).

**How it showed.** n3 had 600 MB of disk for 240 MB of state, and loaded more slowly than events came. Its annexes took 310 MB. The load never ended, and writes were refused until n1 returned.

**Cause.** Annexes could take two thirds of the disk's room, whatever was still to come. A node didn't know how much that was.

**Fix.** Primaries tell their sizes to a node that is behind, as they did to one that is outgrown. Its annexes take at most half of the room that those leave.

**Test.** `TestAnAnnexLeavesRoomForTheStateThatIsToCome`, in the simulator.
