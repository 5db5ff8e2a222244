# A consumer logs card numbers

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** A card number with spaces, in a key of type int, was quoted in the consumer's log. So were values in its last message before it stopped, and in its notes about the first records.

**Cause.** The log had the message that was written for the dead letter's header.

**Fix.** Those messages lose their quoted values and their long numbers on the way to the log. The header keeps them.

**Cost.** A consumer that stops at a record names its field and its offset, and the operator has to read the record to see the value.

**Test.** `TestNoValueOfARecordReachesAConsumersLog`.
