# After a restore, a gateway stranded some callers

State: fixed

**Found by** an independent tester.

**How it showed.** A service that was idle during a restore timed out for as long as another token was busy, while `/readyz` was 200. And a gateway whose callers
only read, with `partial`, never followed the restored cluster.

**Cause.** The gateway looked for a restore only after a reply with the status 503, which a partial check never has. It then looked only at its most recently used
client, which could be a new one of the restored cluster.

**Fix.** Any client that fails to get the map makes the gateway look, with that client's token, and so does a failed dial. A move retires every client at once.

**Tests.** `TestAllOfAGatewaysTokensFollowARestore` and `TestAGatewayFollowsAClusterThatIsRestoredAtItsAddresses`, on real processes.

**Cost.** In an outage, each token's client asks every configured address twice a second. A new token's first call after a restore can take 2 s.

**A second check.** The tester's script now stops, since a restore revokes its first tokens. An independent review found that in `TestAllOfAGatewaysTokensFollowARestore` the busy service had paused when the idle one resumed, and that the idle one only read.
The busy one now goes on calling, and the idle one saves an event too.
