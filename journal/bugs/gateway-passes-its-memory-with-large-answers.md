# Large answers take a gateway past its 850 MB

State: fixed

Found by an independent tester.

## Steps

1. Start three nodes and a gateway with `--cores 1`. Save 10,000 items of 20 bytes in one card's sequence, whose `limit` is 10,000.
2. For 20 s, have 200 callers send checks of 70 questions, each for the last 10,000 items. That is within the limits on a request and its answers.
3. Read the gateway's `VmHWM`.

## Expected

At most about 850 MB, as `docs/http-api.md` says to allow.

## Seen

It reached 1,002 and 1,095 MB, and 977 to 1,190 MB with 20 or 40 questions. With 40 questions for 10 items each, all answered, it reached 938 MB. It passed 970 MB in 5 of 5 runs with large answers.

Control: with one question for 10 items, the peak is 158 MB.

## Cause

From reading, not from a profile: `cmd/lately/gateway.go` lets `keepHeadroom` gather 768 MiB of garbage, which comes on top of the 320 MiB that `internal/daemon/httpapi/budget.go` allows for requests and answers. Nothing bounds their sum.

## Fix

A gateway sets Go's memory limit to 700 MiB, unless `GOMEMLIMIT` is lower. The steps above then peaked at 732 MB. It collects garbage more often near that limit.
The limit is soft, and a review found that several tokens could pass it, since each has its own client with its own backlog of unsaved events. The clients now share one budget.
The cost is that one token's backlog leaves the others less room, though never none.

## Test

`TestClientsThatShareMemoryStayWithinOneLimit` in the simulator covers the budget. `TestAGatewayLimitsItsMemory` in `e2e` reads the limit from the gateway's metrics. The load itself takes too much memory and time for CI.
