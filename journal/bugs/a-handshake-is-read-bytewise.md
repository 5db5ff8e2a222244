# A client reads a padded handshake one byte at a time

State: fixed

Found by an independent tester.

**How it showed.** A node was silent for 50 ms, so each client tested its connection with a padded handshake. Without TLS, a client made 9,352 reads of one byte for it. With 200 clients on four cores, that took 58% of their CPU for 0.3 s.

**Cause.** A client reads a handshake's reply bytewise, so that no buffer swallows the start of the stream. That was cheap until the reply got 9 KiB of padding.

**Fix.** The padding has a known size, and is read in one call.

**Test.** `TestAHandshakesPaddingIsReadAtOnce` in `internal/wire` counts the reads.
