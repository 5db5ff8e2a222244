# A legal schema hung one node after another

State: fixed

**Found by** an independent tester, who tried the schema's limits together.

**How it showed.** `lately schema apply` of a file of 55 KB never returned, and the catalog's primary stopped serving while its process lived. Each retry hung the next node.

**Cause.** There were three.

1. Each sequence gets a copy of the strings that conditions compare its fields with. 370 sequences made over 64 MiB of JSON, and nothing bounded that.
2. A catalog command's size was never tested, so the log's `Append` panicked.
3. The panic was on an HTTP handler's goroutine. `net/http` recovered it, and the node's lock stayed held.

**Fix.** A compiled schema may take 4 MiB. That is tested after parsing, and again after a change, since a sequence keeps its words and changes that each fit can add up.
A catalog command that peers could not pass on is refused before it is logged. `fatal.OnPanic` ends the process, with the stack, on a panic inside a node's step or the
client's, whoever might recover it.

Unlocking with `defer` would be wrong: the node would go on with a half-changed state. So would ending the process on any handler's panic, which turns a slip in a
parser into a remote crash.

**Siblings.** A schema of 32 to 64 MiB didn't panic, but could be neither replicated nor restored. The same bound covers it. The Go client's lock had the same hole, in
gateways and in users' own HTTP servers.

**Tests.** `TestASmallFileCannotCompileToMoreThanANodeCanSend` (`internal/schema`) and `TestAPanicInAHandlersStepEndsTheProcess` (`internal/eventloop`). The client's
`OnPanic` and the catalog's size test have none of their own, as no known input reaches them.

**Cost.** One deferred call in each step.
