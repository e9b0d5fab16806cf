# With no block free, a folder could not be upgraded to version 10

**Found by** `TestAnOlderFolderIsMarkedOnADiskWithNoFreeBlock`, as soon as the version was raised. It is also the test.

**Cause.** On a full disk the identity is rewritten in place, and only at its old size, so that a power cut can't cut off its hash. "10" is a byte longer than "9".

**Fix.** There the number takes the place of the space before it.

**Cost.** An older build refuses such a folder as an identity that it can't read, and doesn't say that it is newer.
