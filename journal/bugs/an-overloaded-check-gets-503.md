# An overloaded check with an event got HTTP 503

State: fixed

**Found by** an independent tester, in release 1bcdac62.

**How it showed.** All 20 checks that saved after and failed as `overloaded` got the status 503, where the manual says 429. A proxy repeats a 503, and the Python and Java clients pause only after a 429. So the retries added to the overload.

**Cause.** A failed check took the status of its event, which is 503 for `unknown`. Only `hot_key` was excepted.

**Fix.** `overloaded` is excepted too, however the check saves.

**Cost.** None.

**Test.** `TestACheckThatFailsInAnOverloadGets429WhateverBecomesOfItsEvent`.
