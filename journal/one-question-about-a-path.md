# One question about a client's path

**Decision.** A path is at fault if a connection has failed to open, or brought no reply, for a second, while another copy still names the node as its primary.
The client asks that by its own timer, and the copy that says so becomes the relay (`client/path.go`).

## The problem

Four mechanisms each judged the path, and undid each other. A relay needed a failed dial, which any datagram cleared. A refused dial meant a dead node.
A dormant channel woke only if a call happened to ask a secondary. An idle client tried one random relay. [Six faults](bugs/a-caller-never-gets-round-a-bad-path.md) fell between them.

## Options

| option | verdict |
| --- | --- |
| Patch each of the six | Only weighed. Each patch adds a state that the others must respect. |
| Relay after two connections have died | Only weighed. A node that pauses twice would move every client to relays, and nothing says when to return. |
| Let calls ask the copies, as before | A call that is shorter than a second never does. And a write that asks carries its whole batch: 2,000 datagrams in 6 s of the simulator. |
| **Ask with an empty query, and pad the direct handshake** | Kept. Nodes of the last release answer the query and ignore the padding, so there only the way to the node is tested. |

The padding makes a dial fail wherever real work does. So there is no "relay only" state: the direct dial always gets a head start of 500 ms, and the first route that opens is taken.
News from a node, such as a roll call, doesn't count as a reply, since it shows only one direction.

## What went wrong on the way

- With one second for channels too, a zone's cut that spread over a second cost 40 clients 38 dials, where the test allows 19. The copies rightly still named nodes that were about to be deposed. A channel now gets two seconds.
- A second connection gave the direct path its head start again, so a quiet caller's first large batch failed after the relay worked. It now tries both routes at once.
- In an overload, nodes are silent and still lead, so clients added relays' handshakes to the load. A reply that took over 500 ms now vouches for nobody, unless a small cluster's node can't be dialed.
