# A flooded gateway drops attempts, and marks none

State: fixed

Found by an independent tester.

**How it showed.** 600 connections flooded a gateway with one core, and a node's machine died meanwhile. The bot's card ended with 188,204 of 193,105 attempts, trusted.

**Cause.** The gateway saves the events of the checks that it refuses, in batches. One failover filled their room, and it only counted the events that didn't fit, or that were unsaved after 10 s.

**Fix.** It [marks](../marks-of-missing-events.md) both kinds, as the client does for the events that it gives up. A bot's thousands become one span, in the gateway and in the shard.
Its client has since [taken those events over](a-refusing-gateway-tells-no-node.md), and marks and logs them as its own.

**Test.** `TestAGatewayMarksTheRefusedEventsThatItHasNoRoomFor` in `httpapi`.

**Cost.** The gateway parses and encodes each event that it drops. All of that event's entities are incomplete until their windows have passed, or until a repair.
