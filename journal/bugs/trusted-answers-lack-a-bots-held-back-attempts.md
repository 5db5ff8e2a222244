# Trusted answers about a hot key lacked the attempts that a client was holding back

State: partly fixed, for the keys whose updates yield

**Found by** an independent tester, in release 1bcdac62. A trusted answer through a second gateway lacked 684 of a bot's attempts. The release before had flagged those.

**Cause.** A client named a key only once one of its updates was late, which took up to 330 ms, and never if the client was paused meanwhile.

**Fix.** A client names a hot key in the step in which it first holds back a check whose update yields, and keeps the name for half a second after the last. If it is then paused, the name stands for 41 s.
An answer that a primary keeps for a repeated check now keeps that flag too.

**Tried first:** the node named each hot key that it was cutting. It can't tell a bot from a merchant's short surge, whose updates are sent at once: 1,108 of 1,261 of the merchant's answers were flagged in the simulator, also when only
deep cuts counted. Nor can it tell an idle client from a paused one, so the flag either outlasted the bot by 41 s or ended too soon. The client knows both.

**What is left.** The name takes as long to arrive as any request of that client. A key that isn't hot, or is a check's only hot key among several during a short cut, is still named only once its update is late. So is any key of a client of the seventh release.
`TestKnownATrustedAnswerLacksAPausedClientsHeldBackAttempt` shows the first.

**Tests.** `TestNoTrustedAnswerLacksAHotCardsHeldBackAttemptsThoughTheirClientIsPaused`, in the simulator, where attempt 253 counted 183 without the fix. `TestOfUpdatesThatLeaveInTimeOnlyAHotKeysAreNamed` replaces a test that wanted no name at all.

**Cost.** One small message to each of the key's three copies, about once a second while the bot lasts.
