# One `runs` request took gigabytes

Reproduction: `one-runs-request-exhausts-memory`.

**How it showed.** A reader asked for the same 1,000 commits 100,000 times in one request of 3.3 MB. The station's heap reached 3.8 GB.

**Cause.** `HeldRuns` read and listed a writer's runs once for each stretch, and the answer's size was checked only when it was whole and encoded.

**Fix.** Each writer's stretches are joined, and its runs are read once. `serveRuns` reads a writer at a time, and fails as soon as the answer can't fit in a message.

**Test.** `TestARunIsDescribedOnceHoweverOftenItIsAskedFor` in `internal/atlas`.

**Cost.** The runs of an answer are encoded twice, once to count their bytes.
