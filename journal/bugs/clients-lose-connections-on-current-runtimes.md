# The asyncio client leaks sockets, and an interrupt closes all of Java's

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** On free-threaded Python, one `asyncio.run` after another ran out of 1,024 descriptors within 501 calls.
On Java 21, interrupting one call on a virtual thread closed all 18 idle connections, and with TLS 234 of the next 240 checks missed their 9 ms.

**Cause.** Python left a closed loop's sockets to the garbage collector, which some settings seldom run. An interrupt closes a virtual thread's socket, and Java's pool took that for a dead path.

**Fix.** Each loop's connections belong to an asynchronous generator, which `asyncio.run` ends before it closes the loop. A task that waits for its cancellation would do the same, but would hang a program that awaits all tasks.
Java drops only the interrupted connection, and doesn't blame its node.

**Test.** `test_an_event_loop_takes_its_sockets_along`, and `anInterruptedVirtualThreadCostsOnlyItsOwnConnection`, which runs only on Java 21 or later. Both failed without their fixes.

**Cost.** One short task for each event loop.
