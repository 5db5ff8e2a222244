# A clean reboot beside a dead node and a loading one makes shards wait

State: open

Found by an independent tester, in the unreleased change that added [annexes](../an-annex-for-new-entries.md). Earlier releases wait too.

**How it showed.** n1 was down, and n3 was still loading. n2 was stopped cleanly, rebooted and started. Three of four shards then waited for n1, reads too. With n3 caught up, they didn't.

**Cause.** A copy takes a receipt only if its own log has the sender's last entry of voters, and each election logs one. n3 had that entry at most in its annex.

**What a fix needs.** n3 could take a receipt whose entry of voters is later than its own, and drop it when its own changes, as now. That loosens a rule about trusting disks, and the model's bounds for receipts
don't yet reach a holder that is behind. Meanwhile the manual says to wait until n3 is ready.

**Test.** `TestKnownACopyWithAnAnnexTakesNoReceipt`, in the simulator.
