# A gateway drops a small check whose body comes after 10 seconds

State: fixed

Found by an independent tester.

**How it showed.** A body came 12 seconds after its head. A node answered, as the manual's 30 seconds promise, and a gateway closed the connection.

**Cause.** The front gave the body the head's timeout.

**Fix.** The body has the server's read timeout.

**Test.** `TestABodyHasLongerToArriveThanItsHead`.

**Cost.** None.
