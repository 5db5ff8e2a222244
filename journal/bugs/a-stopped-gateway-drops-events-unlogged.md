# A gateway that stops beside an unfinished request drops its pending events unlogged

State: fixed

Found by an independent tester.

**How it showed.** A gateway was stopped while a shard could not commit, and one request outlasted its 10 seconds of grace. It named none of its 10 unsaved `pending` events.

**Cause.** A client was closed by its last user, and closing is what gives up, logs and marks its events. The process ended before that user did.

**Fix.** The gateway closes every client when it stops, whoever still uses it.

**Test.** `TestAGatewayThatStopsClosesAClientThatARequestStillUses`.

**Cost.** None.
