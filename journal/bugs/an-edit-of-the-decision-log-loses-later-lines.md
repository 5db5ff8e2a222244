# An edit of the log of decisions loses the later lines

State: fixed

Found by an independent tester, in release 1bcdac62.

**How it showed.** After `sed -i` or logrotate, 0 of 100 later decisions were in any file, and all counted as logged. After a truncation, the next line followed a run of zero bytes.

**Cause.** The gateway asked only whether its file's name still existed, and wrote at its own offset in the file that it had open.

**Fix.** It appends, and begins a new file unless the name is still that of the open file, with the size that it expects. It asks after a write too, and then writes those lines again.
Lines that come between an editor's reading a file and replacing it are still dropped uncounted. They can't be told from lines that it was meant to remove, and writing them again would undo an erasure.

**Cost.** Three more system calls for each 256 KiB, or each 100 ms. Lines of the moment of an edit may be in two files.

**Test.** `TestNoEditOfAFileLosesALaterDecision`.
