# Java saved a char as its number

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** `event.with("cvv", 'N')` saved `78`, which no condition on `N` takes.

**Cause.** Java widens a `char` to the overload for `long`.

**Fix.** An overload for `char`. A program gets it when it is compiled again.

**Test.** `EventTest.aCharIsText` in `clients/java`.
