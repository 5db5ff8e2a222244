# The Python and Java clients

**Decision.** They speak HTTP, run named checks and save events, and know nothing of shards. Their only logic is which
address gets a try, and what several tries add up to.

The binary protocol would save a hop, but the client does the filtering, hashing and routing there. That would be three
copies of the codec that must agree to the bit. A gateway on the caller's machine saves the same hop with one copy.

- **A try gets a share of the call's time.** With the whole of it, a frozen node fails one call in three until it is removed.
  With a fixed short time, a caller who allows ten seconds for a large batch could never use them.
- **Only unknown events are sent again,** or each that the first try saved would come back as `duplicate`.
- **IDs are the caller's.** An ID made by the client would cover its own retries and not the caller's, and hide that.
- **A number with a fraction is a decimal.** JSON doesn't say whether its field is a `decimal` or a `float`, and only this
  choice loses nothing.
- **A misspelt or failed value raises.** A map that gives `null` for it would approve the payment.
- **Python's two forms share everything but the loop** that sends a try. The blocking one uses urllib3 and the other aiohttp.
  httpx could serve both, and was not measured.
- **Python supports Debian 12's libraries**, urllib3 1.26 and aiohttp 3.8, so that the whole gate needs only Go and `apt-get`. Neither
  checks the nodes' shared name the way later versions do, so each form wraps the TLS context. The gate tests only these versions.
- **Java uses the JDK's `HttpClient`,** which left two gaps. It checks only the name in the address, while nodes share one
  name, so `ClusterTrust` checks that. And its timeout ends at the reply's head, so `TimedBody` bounds the rest.
