# A channel's reset is not authenticated

State: open

Found by a review of the code.

**How it shows.** A Go client ends a channel of datagrams at a reset that was made without any key. It takes the channel's ID, which is in every datagram. The client then opens another channel or uses TCP, so this costs time, and changes no answer.

**Cause.** [A reset is not sealed](../checks-in-datagrams.md), since a node that has restarted has no key. IDs come from a PCG, so by reading, whoever has seen some may predict the rest.

**Fix.** None was tried yet. Draw the IDs from `crypto/rand`. And give the client a reset token in the sealed handshake, which a restarted node can derive again from the nodes' secret and the ID, as QUIC does.

**Test.** `TestKnownAResetWithoutAKeyEndsAChannel` in `internal/wire/datagram`. No test predicts an ID.
