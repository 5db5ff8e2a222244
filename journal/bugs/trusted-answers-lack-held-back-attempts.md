# Trusted answers about a bot's card lack the attempts that clients hold back

State: fixed

Found by an independent tester.

**How it showed.** A bot flooded a card through one gateway, while its primary was short of CPU. Of 488 trusted answers through another gateway, 436 were short, by up to 3,149 attempts.

**Cause.** A client keeps the event of a check that it holds back, for up to 15 s. The node that had asked for that set no flag.

**Fix.** A node notes each hot key for which it asks for a cut, or hears of one. It sets `may_miss_concurrent` on that key's answers for as long as a sender may take to save or mark an event.

**Not chosen.** In a general overload any key's check may be held back. Flagging all of the node's answers would then send every payment to the fallback, for a few failed checks whose events no answer has counted.

**Test.** `TestAnswersAboutACardAreFlaggedWhileClientsMayHoldItsEvents` in the simulator.

**Cost.** A merchant whose sale makes it hot in an overload has flagged answers for 41 s after the cuts end.
