# A check that waits for the disk

**Decision.** A node tries a query as usual. If the engine lacks a page, the query is parked, its page is read by Linux AIO, and it is tried again. At its deadline it is tried without the page, and those answers are flagged.

## The problem

A loop answers a read in microseconds, and a disk takes from 100 µs to for ever. [An experiment](objects-on-disk.md) had shown that parking keeps the p99, but it parked every read and ignored every failure.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| How does a node learn that it needs a page? | The read itself says so, before it has admitted the event. Held, deferred and repeated reads then need no code of their own, and a merge in between only causes another round. | A step that locates pages first. Clusters with nothing on disk would have paid for it too. |
| How does a loop learn that the page has come? | The kernel signals the eventfd that the poller has already. A turn with no read under way pays one atomic load. | A new kind of source in the poller, as in the experiment. |
| What if submitting would block? | Reads carry `RWF_NOWAIT`. A goroutine repeats whatever the kernel refuses or fails, which also covers macOS and a machine with no AIO contexts left. | Trusting `io_submit`, which sleeps once a stalled device's queue is full. |
| What does a damaged page give? | The same flag as a late one. | A refusal. Another copy might then answer, but the check would lose its answers from memory if none did. |
| In which order is a backlog served? | 64 queries are at the disk, and of the rest the newest go first. One whose deadline has passed is never sent. | All in order, which we built first. Under a lasting overload every read would end just after its deadline (reasoned). |

A check that saves first gets its answers inside the acknowledgement, on the loop that applies the entry. If that needs a page, the client asks again, as it already did for a large answer. Reading the page beside the commit would save a round trip. We didn't build that.

## Figures

FIGURES
