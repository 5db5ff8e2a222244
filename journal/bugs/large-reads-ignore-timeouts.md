# Large reads ignore their timeouts, and a bot's or a batch's fail other checks

State: fixed

Found by an independent tester.

**How it showed.** A bot checked one account of 2,000 rows 1,700 times a second, with 8 ms. It got no answers and never `hot_key`, and 10 to 23% of other accounts' large checks failed. Beside one caller of `/v1/batch`, nearly half did.

**Cause.** Every large read could wait for a second, so the reader worked on those that nobody wanted any more. Each is followed by a pause, which an honest read had to sit out. And a client said `hot_key` only while a node was cutting checks.

**Fix.** A read is refused at its timeout, or at half of it if its key is hot, and the client calls that `hot_key`. A read with under 100 ms left, and no hot key, goes first and may put off 100 ms of the pauses. So the reader still takes a quarter of a core.
At first any queued read of the same entity took that right away, and 11% of the checks beside a batch still failed. Now only another urgent one does. None of 1,072 failed beside the bot, and 2 of 1,001 beside the batch (one run each).

**Tests.** `TestALargeReadWithAShortTimeoutWaitsForNeitherABotNorABatch` and `TestAHotKeysRefusalIsHotKeyThoughNothingIsCut`.

**Cost.** While checks with short timeouts use up the reader's time, large reads with long ones are refused.
