# A far client never reconnects to a primary while its relays run the last release

State: fixed

Found by an independent tester, before the code was released.

## Steps

1. Start three nodes of 18b4357, and a new gateway whose round trip to each is 300 ms. A proxy can add that, with one more round trip for TCP's handshake.
2. Keep saving events of n1's shards, with a timeout of 5 s. They are saved.
3. Drop the gateway's packets to n1 for 8 s, and then heal the path.

## Expected

Writes resume within 10 s.

## Seen

None is saved in the next 30 s (3 of 3 runs): "connect to ...: context deadline exceeded".

Controls: it passes with no cut, with a round trip of 150 ms, with new nodes (up to 700 ms), and with the gateway of 18b4357, which resumes after 1.3 s. So it is a regression.
It needs a client that is upgraded before its nodes, which is not the advised order, or nodes that were rolled back. TLS takes one more round trip, so there 170 ms should do, but that was not run.

## Cause

Once a copy has named the unreachable primary, `Client.dial` (`internal/transport/relay.go`) gives the direct path 500 ms in place of 10 s. An old node refuses to relay, the dial fails, and the next `not_primary` names a relay again. So no dial ever gets the full time.

## Fix

After a relay has failed, the client dials directly with the full time. `TestAFarClientReconnectsThoughNoNodeRelays` shows it, and the tester's steps pass.

The cost, by a reading of the code: if the first relay is cut off too, the next one is tried 10 s later than it was.
