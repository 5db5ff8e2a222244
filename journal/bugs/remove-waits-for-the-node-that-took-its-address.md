# `lately remove` never returns if another node has the removed one's address

State: fixed

Found by an independent tester.

**Steps.**

1. Start three nodes, and kill n3.
2. Start n4, with an empty directory, at n3's address, and have it join.
3. Run `lately remove n3`.

**Expected.** It prints "Removed n3." after a few seconds, as it does if n4 has another address (4.6 s).

**Seen.** It prints "13 copies to move." and nothing more. It was stopped after 100 s in 2 of 2 runs. The removal itself is done, and `lately status` shows a healthy cluster without n3.
It also hung each time that the lost nodes were replaced at their addresses after a recovery.

18b4357 passes: dcaf574 caused this.

**Cause.** `awaitExit` (`internal/tools/drain/drain.go`) polls the removed node's address for as long as something there gives a map in which that node was removed.
It doesn't ask which node answers, and has no time limit, though a removed node stays for at most 35 s.

**Fix.** The wait ends once the map has another node at that address. It also ends after 45 s, for an address that is spelt differently.

**Test.** `TestRemoveDoesNotWaitForTheNodeThatTookTheAddress` failed before. The time limit has no test. **Cost.** None.
