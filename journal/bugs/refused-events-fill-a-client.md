# Refused events fill a shared client or gateway

State: open

Found by an independent tester.

**How it shows.** While nodes refused a bot's new cards, about 190,000 of its checks filled a shared client, which then failed the events of known cards too. A gateway reached 1.5 GB, where the manual allows 850 MB. With 140,000 such events, a handover froze the client for 2.4 s.

**Cause.** In `internal/client`, `backOff` exempts a check's event from the bound on refused writes, and `eventSave.start` charges far less than it keeps alive. `resendRefusedEvents` scans all shards' events for each new epoch, and sends them at once.

**Lead for a fix,** untried. Give refused events a share of `MaxPendingBytes`, charge their real size, and keep a list for each shard that goes out at the window's pace.

**Test.** `TestKnownRefusedEventsLeaveRoomForOthers` in `internal/client`.
