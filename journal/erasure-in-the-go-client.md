# Why the Go client links the erasure protocol

A review proposed taking package `erasure`, about 1,750 lines, out of what a Go client links. A checkout service never erases.

We measured first. In `examples/checkout`, `go tool nm -size` gives the package 161 symbols and 85 KB, of a 17.3 MB program: 0.5%. It brings in no other package that the client doesn't need anyway.

The client's public `Erase` runs the protocol, and its `Import` looks up erased keys with it, so moving the code to another package unlinks nothing.

| Option | Why not |
| --- | --- |
| Send `Erase` to a node's `/v1/erase` | `Import` would still link the package. The call would also depend on one node for up to minutes, and a retry elsewhere is a new erasure with a later cutoff. |
| Send `Import` to `/v1/import` too | Every chunk would be encoded as JSON and pass through one more node, on the path that loads history. |
| Move both methods to a package of their own | It breaks every program that uses them, for 85 KB. |

None was built, and the package stays.
