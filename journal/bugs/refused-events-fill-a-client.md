# Refused events fill a shared client or gateway

State: fixed

Found by an independent tester.

**How it shows.** While nodes refused a bot's new cards, about 190,000 of its checks filled a shared client, which then failed the events of known cards too. A gateway reached 1.5 GB, where the manual allows 850 MB. With 140,000 such events, a handover froze the client for 2.4 s.

**Cause.** In `internal/client`, `backOff` exempts a check's event from the bound on refused writes, and `eventSave.start` charges far less than it keeps alive. `resendRefusedEvents` scans all shards' events for each new epoch, and sends them at once.

**Fix.** Refused events share half of `MaxPendingBytes`, and one shard's get at most a quarter. One that is refused while that is full is given up at once, logged and marked. An event is charged all that it keeps alive, until its last write ends. A pass over the refused events reads only the heap's own array, and what it finds goes through the node's window. The gateway has [a memory limit](gateway-passes-its-memory-with-large-answers.md).

The first version also gave up a `pending` event whose retry was refused, which two of the simulator's 10,000 seeds showed. Such an event is exempt, since its caller won't send it again.

That alone still failed ordinary checks on real processes. The early marks came as several small commands a second for each shard, and `missingEvents.tidy` sorted all of a shard's marks for each, which took 60% of a node's CPU. A mark is therefore inserted in its place, with the same result.

**Cost.** With the default of 256 MiB, a client keeps about 45,000 refused events, and about 90,000 through an outage. It kept about 190,000 or more of either. Further ones are given up, which makes their windows incomplete.

**Test.** `TestRefusedEventsLeaveRoomForOthers`, `TestAPendingEventOutlastsAFloodOfRefusedOnes` and `TestARefusedEventIsChargedWhatItKeepsAlive` in `internal/client`. The pause at a handover was measured only on real processes.
