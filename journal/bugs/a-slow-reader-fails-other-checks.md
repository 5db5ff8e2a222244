# A slow reader makes other clients' checks fail

State: partly fixed

Found by an independent tester.

**How it showed.** Four clients each read an answer of 14 MB at 2 Mbit/s. Another client's answers of 100 KB were then refused, and it began to fail its own small counts.

**Cause.** A node built no large answer while 16 MiB were unsent to anyone (`internal/eventloop/largeread.go`). `Check.answered` took that refusal for overload, and lowered its limit for the whole node.

**Fix.** The refusal says that it concerns only large answers, and lowers no limit. And an answer may fill two thirds of what is still free of 32 MiB, so slow readers of long answers leave room for shorter ones. The most that can be unsent is as before.

**Tests.** `TestRefusalsOfLargeAnswersFailNoSmallCheck` in `internal/client`, and `TestSlowReadersLeaveRoomForShorterAnswers` in `internal/proof/verify/stress`.

**Cost.** An answer that finds no room is built twice.

**Still open.** Slow readers keep out answers as long as their own, since all callers share the 32 MiB. The best fix seems to be closing the connection that has held unsent bytes for longest, when another needs the room. That was not tried yet.
`TestKnownSlowReadersKeepOutAnswersAsLongAsTheirOwn` showed it in 7 of 20 runs, with up to 60 stalled readers of 10 MB. Six were too few.
