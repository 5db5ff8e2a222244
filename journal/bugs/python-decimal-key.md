# Python sends a `Decimal` as another key

State: open

Found by an independent tester.

**How it shows.** `Decimal("4021.00")` was the key `4021.00` from Python, and `4021` from an import and from Java. A check counted 1 of 4, complete.

**Cause.** `_plain_fraction` (`clients/python/src/lately/_events.py`) sends a JSON string, which a string field keeps as it is.

**Lead for a fix,** untried. Send a JSON number.

**Test.** `TestKnownADecimalFromPythonIsTheKeyOfItsNumber` in `clients`.
