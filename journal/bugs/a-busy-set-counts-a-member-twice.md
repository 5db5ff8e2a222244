# A busy entity's set counts a member twice

State: fixed

Found by reading the code, and then shown by a test of the engine. It was never seen on real nodes.

**How it shows.** A check that saves after counts one member too many, complete, until the pending event that brought the member is applied. The entity must have eight pending updates or more, and the same member must arrive meanwhile in one of four ways:

- from a stream that is catching up;
- from a stream, over 5 minutes late;
- in a later part of an import's chunk, after a check was answered between two parts;
- in the correction of a record that had a bad field.

**Cause.** A busy entity's overlay keeps its totals between reads, and remembers which pending members the stored set lacks. It looked again only when one of its own updates was applied, or when a list of the shard's counters had moved. None of the four moved any: an import counted as one revision, when its first part was applied.

**Fix.** The list is replaced by one counter, `Shard.unforeseen`. The applier raises it for every command that is no batch, and for each update that can't have been pending. An overlay that has left out a late update starts over whenever its shard has changed.

**Cost.** A busy entity's pending updates are judged again after each part of an import, and no longer only after each chunk.

**Test.** `TestAPendingMemberCountsOnceThoughAnUpdateThatIsNotPendingBringsItToo` in `internal/engine`.
