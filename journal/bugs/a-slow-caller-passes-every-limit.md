# A caller with a slow clock passes every short limit

State: fixed

Found by an independent tester.

**How it shows.** A caller whose clock was 65 s behind sent 20 checks of one card. Each event was saved, since it was within the allowed lateness. The 20th read 0 attempts in the last minute, complete.

**Cause.** A shard measures a window back from its own clock. The value was exact for that window, but the window held none of this caller's events, and nothing said so.

**Fix.** The client makes an answer incomplete if the event that its check saves is stamped before the window's start (`internal/client/lateevent.go`). That covers `exclude_event` too, since the caller's earlier attempts are missing in the same way.
A window with `since` or `until` is exempt: the caller's clock sets it, and an event from just before midnight is rightly outside today.

**Not chosen.** Measuring windows from the event's time would let a late event read data that has partly expired, and sets can't answer for a past moment. The shard can't set the flag, since the queries of a check that saves first don't carry the event.
`may_miss_concurrent` says that an answer has every acknowledged write that matters, which would mislead here.

**Test.** `TestAWindowThatBeginsAfterTheChecksEventIsIncomplete` in `internal/daemon/httpapi`.
