# A cut in `init` leaves a dead cluster

State: fixed

Found by an independent tester.

**How it showed.** The nodes lost power during `lately init`, or exited since their `--mark-dir` couldn't be written. After a restart no shard served, and a second `init` said that all was well.

**Cause.** A founder saves its map before its first log, and knew only in memory that it was a founder. Its next start took the missing log for a lost disk.

**Fix.** The map's file says so until the log is written. A node that starts with that note, and with neither a log nor a mark, writes its first log as an unproven copy. Trusting it would be unsafe, since the directory could be a snapshot of that moment.

One node's failure no longer cancels the calls that bring the others their maps. If a node never saved its map all the same, the cluster can't prove that it is new. A second `init` then fails, and says to empty the directories.

**Test.** `TestNodesThatStoppedDuringInitGoOnWithIt` and `TestInitSaysHowToStartOverIfTheClusterCanNeverServe` in `internal/daemon`.

**Cost.** One more write of the map at a founder's first start.
