# Python sends a `Decimal` as another key

State: fixed

Found by an independent tester.

**How it shows.** `Decimal("4021.00")` was the key `4021.00` from Python, and `4021` from an import and from Java. A check counted 1 of 4, complete.

**Cause.** `_plain_fraction` (`clients/python/src/lately/_events.py`) sends a JSON string, which a string field keeps as it is.

**Fix.** A whole `Decimal` that fits 64 bits is sent as an integer. Any other has the same digits as text and as a number.

**Test.** `TestADecimalFromPythonIsTheKeyOfItsNumber` in `clients`.

**Cost.** Events that Python saved under a key such as `4021.00` stay under it until their period is repaired.
