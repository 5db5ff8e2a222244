# A changed cpuset leaves a node's threads on a few of its cores

State: fixed

**Found by** reading the code that [binds busy loops to cores](../a-core-for-each-loop.md). No release had it.

**How it showed.** A test took one core from a bound loop's thread, as the kernel does when a cpuset shrinks. Of 17 cores, the thread got 7 back when the loop was freed. Go then runs other goroutines on that thread, and clones new
threads from it. It costs speed, and no answer is wrong. Under Kubernetes' static CPU policy, the cpuset of a pod with only `requests.cpu` changes whenever a pod with cores of its own comes or goes.

**Cause.** A loop asked its own thread which cores the process has. If they differed from its lane, it took them for an operator's choice, and so for the whole. Since Linux 6.2, a thread that has once set its cores also doesn't
get those that its cpuset gains. So each change could only lower the number.

**Fix.** One thread sleeps for good and never runs a loop, and loops ask for its cores. `taskset -a` moves that one too, so the guess about the operator went.

**What remains.** A thread that has run a loop gets a cpuset's new cores only when it next runs one that is bound.

**Test.** `TestALoopDoesNotTakeWhatAChangedCpusetLeftItForAllCores` (`internal/eventloop`). It narrows the thread by hand; no real cpuset was changed, so the kernel's part was not observed.
