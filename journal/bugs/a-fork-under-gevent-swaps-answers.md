# A fork under gevent gives the parent another card's answer

State: fixed

Found by an independent tester.

**How it showed.** A process under gevent forked while one of its calls was opening a connection. The parent's next check then got the previous card's value, trusted: up to 6 times in 60 forks.

**Cause.** Greenlets live on in a child. The pool tested the process before it took an idle connection, but not after a dial. So both processes sent the request over one socket, and the parent took the second reply for the answer to its next request.

**Fix.** A connection whose dial spans a fork fails in the child. At a fork, the child also points every inherited socket at the null device, so a greenlet that was already sending or reading can't touch the parent's. A test of the process before each send would have missed those. Closing the sockets in the child would have changed gevent's watchers before it had set up its own event loop.

**Test.** `test_a_child_under_gevent_sends_nothing_of_its_parents_call`.

**Cost.** One system call for each open connection at a fork.
