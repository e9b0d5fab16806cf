# `Open` through a symbolic link opened a folder twice

**Found by** a reading of the code, and then reproduced.

**How it showed.** A program opened a folder that it had open, by a link. Commits through the second were gone after a restart. If it only closed the second, another process got in, and lost its commits.

**Cause.** A POSIX lock belongs to the process. Pebble tells a process's own locks apart by their paths' text, and closing any descriptor of the file drops the lock.

**Fix.** `flock` on the directory comes first: see [one writer](../one-writer.md).

**Test.** `TestOpen_hasOneWriter` in `chunk`.
