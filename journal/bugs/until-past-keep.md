# An `until` past `keep` gives no items, or saves a refused check's event

State: fixed

Found by an independent tester.

**How it shows.** A sequence that was asked with no window, and an `until` older than `keep`, gave no items, complete. With a window, the check was refused as invalid, and its event was saved.

**Cause.** `answer` (`internal/engine/answer.go`) tests only the window's start, which `setWindow` has put at `keep`. `refuseSincePastKeep` (`internal/client/plan.go`) ignores `Until`.

**Fix.** The shard refuses a window that ends at or before its horizon. Before it saves an event, the client tests `Until` less `Window` as it tests `Since`.

**Test.** `TestAnUntilPastKeepIsRefusedWhole` in `internal/proof/e2e`.

**Cost.** None. As with `since`, a window that is past `keep` by under a minute and a bucket is refused only by the shard, and the check's result then says that the event is saved.
