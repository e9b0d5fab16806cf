# With no byte free, a small boat's query at a shared tag that is new to it exits 1

**Found by** the tests of the recorder.

**How it showed.** It said that the new names and shared tags can't be saved. A store with ballast was not tried.

**Cause.** Only `members` makes do with names that are held in memory.

**Fix.** A boat or reader goes by entries that still wait in memory, as nobody relies on its copy. A station, whose copy counts, takes a part of its ballast.

**Cost.** A boat that restarts while it is still full has to ask for the tag again.

**Test.** `TestFullDisk_FailsNoRead`.
