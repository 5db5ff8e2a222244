# A standby's status stays green after `lately standby` has stopped

State: open

Found by an independent tester.

**How it shows.** With `lately standby` stopped for 40 s, the status page was all green. The standby's status says only that the metrics of that process have its lag, and those have gone with it. The same tester saw no note about a promotion's open gap, which the status now has.

**Cause.** Only `lately standby` knows how far it has followed the archive. `takeoverNote` in `internal/cluster/health/archive.go` gives the same note whether or not it runs.

**Fix.** None was tried yet. The follower could report the time that it has reached to the standby's nodes, and the status could give that time's age, with a note once it is old.

**Test.** `TestKnownAStandbysStatusIsSilentAboutAStoppedFollower` in `internal/proof/e2e`. It waits for 5 s, which a fix may have to lengthen, and also checks the note about the gap.
