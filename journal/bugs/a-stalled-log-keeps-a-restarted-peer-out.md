# A node whose log is not read keeps a restarted peer out

State: open

Found by an independent tester.

**How it shows.** Nothing reads n1's standard error, and its pipe is full. n2 restarts. After 20 s it was still not ready, and n1's shards had two working copies, in 3 of 3 runs. The status blames n2. Nothing is lost or refused, and n2 catches up once the log is read.

**Cause.** By reading, `link.connect` in `internal/eventloop/link.go` logs "can't reach a peer" on the goroutine that sends heartbeats to that peer, and the write blocks.

**Fix.** None was tried yet. Put a bounded queue before the standard error of nodes and gateways, and count the lines that it drops. Lines that name given-up events or audit a call need a rule of their own.

**Test.** `TestKnownAStalledLogKeepsARestartedPeerOut` in `internal/daemon`.
