# The node whose annex made every commit was safe to stop

State: fixed

Found by an independent tester, in the unreleased change that added [annexes](../an-annex-for-new-entries.md).

**How it showed.** n1 had returned, and was loading as n3 was. `--safe-stop-wait` let n3 go at once. Writes then waited for n1's load, while the status said "Every shard serves".

**Cause.** The status took a copy that is catching up to be of no use. That was wrong before annexes too, if it was the only other copy that was up.

**Fix.** Nodes report their annexes. If the copies that have caught up are no majority, one that has an annex is needed, and so is one without which no majority is up.
A shard whose commits wait for a load is shown as waiting.

**Test.** Three cases of `TestVerdicts`. One of them had expected that the only secondary that is up may stop.
