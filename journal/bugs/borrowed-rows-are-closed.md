# A job read rows that their call had closed

**Found by** the testing under stress.

**How it showed.** A healthy station's job failed with `sheet: already closed`, and its share was done again.

**Cause.** A job noted its own station's rows when it began, and opened them only once all others had come. Their call freed them meanwhile.

**Fix.** A set of rows can be borrowed, which puts its closing off. A job borrows until it has built, or is dropped. Rows that are closed already are pulled, and so reported as gone.

**Test.** `TestJob_HoldsTheRowsThatItHasBorrowed`.
