# Three checks of the gate failed on a crowded machine

State: fixed

Found by an independent tester, in release 1bcdac62. None of the three showed a fault of the store.

| Check | Cause | Fix |
| --- | --- | --- |
| `TestTheRunbooks` | A command that takes over two seconds prints lines of progress, which the page doesn't have. | The test drops those lines, and compares all others as before. |
| `TestOwnCluster` | A load process that was stalled for 1.3 s after it had said that it was ready ended with "choose a later --start-at", although the runner had chosen that time. | Under a runner, the process sends what is due at once, and the report shows how late that was. |
| The guards | Their first run of the simulator's tests had the default timeout of `go test`, 10 minutes, at the lowest priority. | It has 30 minutes, as the other stages do. |
