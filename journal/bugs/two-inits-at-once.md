# Two `init`s at once spoilt their folder

**How it showed.** Two ran on one new folder, 100 times. In 24, one exited 0 and printed its atlas, but every later command failed: the roster was of one atlas and the identity of the other. In 5 more both failed, and left the key of one with the identity of the other.

**Cause.** Both found the folder unused, and each then replaced the other's files. The store's lock is taken only after that.

**Fix.** `init` locks `identity.lock` while it looks at the folder and saves the keys, and then removes it. The other exits 2.

**Test.** `TestOfSeveralInitsAtOnceOneMakesAWholeFolder`.

**Cost.** None. A lock ends with its process, so a file that a crash has left stops nobody.

## Attempts to break it
Each `fsync`, `fdatasync`, `rename`, `pwrite`, `mkdir` and `unlink` of `init` and `join` was failed in turn, once and for good, or the process killed there. Each `join` worked when it was repeated, with the same token.
An `init` left a folder that works, one in which it can be repeated, or [a key to move away](init-destroys-atlas-key-and-files.md).

The lock emptied and removed a user's own file named `identity.lock`. `init` now locks another name if that file has any bytes, or is no plain file. The test is `TestInitSparesAFileWithTheNameOfItsLock`.
