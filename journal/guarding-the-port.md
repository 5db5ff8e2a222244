# Guarding the port

**Decision.** Without TLS, the `Host` must be one that a stranger can't own, and at the connection limit an old connection
makes room for the new one. Whatever needs the admin right is logged in one of two places, with repeats counted. A gateway
has a node judge every token, and follows a cluster that replaces its own.

## Web pages

The first release used Go's `CrossOriginProtection`, which passes every `GET` and compares `Origin` with `Host`. Against its
binary, the map with its secret came back for a foreign `Host` with a matching `Origin`, and so did a backup for a cross-site
`GET`. Both now get 403.

- **Check the host only for browsers.** This would break no program, but a same-origin `GET` over plain HTTP carries neither
  `Origin` nor `Sec-Fetch-Site`, and a script may set its own `User-Agent`. Rejected.
- **Allow only addresses and the node's own names.** This breaks `--addr n1:7400` and Kubernetes' service names under
  `--insecure`. Those names can't be registered in public DNS, so they are allowed on a listener that already trusts its
  network. Only public names need a flag.
- **With TLS, check nothing.** A browser refuses the certificate under the page's name, and the page has no token.

An image on a plain HTTP page names no origin when it is fetched from beyond loopback. It can't change its `User-Agent`, though,
so administrative `GET`s refuse a browser that names no origin.

## Idle connections

The limit closed each newcomer, so with 1,024 descriptors 341 silent connections shut out peers and probes too, without a
line in the log. With 900 of them the first release resets a new call, and this one answers it. A shorter timeout would only
have set the rate at which to open more. A limit for each address fails behind a proxy. Closing the oldest anonymous
connection needs no tuning, and an eighth of the places stay open to newcomers, so that they don't evict each other before
they have shown a token.

## The audit log

A line in each handler had left out erase, import, backup and restore, which reach a node as commands of the binary protocol.
So the line is written where the right is checked, and a new command is covered by being administrative. An import sends
thousands of chunks, and erasures can come at 20,000 a second, so equal acts are counted. The first is logged at once, since a
summary alone would be lost in a crash. We considered logging a keyed hash of an erased key, but any token can read the
secret, and card numbers are few enough to try them all.

## A gateway after a restore

A restored cluster has a new ID, and a client stays with the cluster that it dialled. That is right for the Go client: addresses
get reused, and another cluster would answer 0 with confidence. A gateway is configured with addresses, so going over does only
what restarting it would. It goes over only if none of the nodes that it asks gives the old map. It looks when a call has
failed or `/readyz` is asked, since a timer in each of a thousand gateways would load the catalog's primary all day.
