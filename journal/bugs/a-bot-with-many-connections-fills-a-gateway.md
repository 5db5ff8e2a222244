# A bot with many connections fails a gateway's other checks

State: a limit of capacity, which is listed with the missed speed targets

Found by a developer, with an independent tester's load.

**How it shows.** 600 connections send checks with a timeout of 20 ms to a gateway with one core, each as soon as it has its last reply. Nine in ten are of one card. 98% of those get `hot_key`, and 98% of the honest ones fail too. The fifth release does the same.

**Cause.** The gateway must read a check to know its key. Reading, refusing and saving the event take about 30 µs, so 600 connections make a queue of some 18 ms. Every honest check has then waited too long. Those checks fail, and none gets a wrong answer.

**Tried,** on real processes, one run each:

| change | honest checks that failed | verdict |
| --- | --- | --- |
| Hold each `hot_key` reply for three quarters of its timeout, so that the bot's connections rest | 96% | They still offer more than the gateway can refuse. Holding past the timeout would hide `hot_key` from the caller. |
| The same, only while the queue is long | 97% | |
| Hold it until 30 or 60 ms after the check came | 81% and 32% | A caller that keeps to its timeout has left by then, and never sees `hot_key`. |
| Refuse no ordinary check while a key is hot | 48% | The queue grows, since the gateway handles half as many checks. Answers then come after their timeouts, and a general overload with one hot key would have no limit. |

**Left to try.** Read the sockets in one loop, ahead of all other work, and serve ordinary checks before any refusal is written. That replaces [the front's](../gateway-front.md) goroutine for each connection.
It needs cheaper refusals too. By Little's law the 600 checks wait 18 ms on average in any order, so if the honest tenth waits for none, the bot's wait for their whole timeout.

Until then, give the gateway more cores, or limit each source's connections in front of it.

**Test.** `TestABotWithSixtyConnectionsFailsFewOfAGatewaysOtherChecks` in `internal/daemon/httpapi` runs the gateway's two rules on a model of its core. With 600 connections, that model fails honest checks as the real one does.
