# One `runs` request took gigabytes

Reproduction: `one-runs-request-exhausts-memory`.

**How it showed.** A reader asked for the same 1,000 commits 100,000 times in one request of 3.3 MB. The station's heap reached 3.8 GB.

**Cause.** `HeldRuns` read and listed a writer's runs once for each stretch, and the answer's size was checked only when it was whole and encoded.

**Fix.** Each writer's stretches are joined, and its runs are read once. `serveRuns` reads a writer at a time, and fails as soon as the answer can't fit in a message.

**Test.** `TestARunIsDescribedOnceHoweverOftenItIsAskedFor` in `internal/atlas`.

**Cost.** The runs of an answer are encoded twice, once to count their bytes.

## Attempts to break it
Two other single requests of a reader took gigabytes.
- A `walk` for two million chunks took 2.4 GB. Such a list is now served 32,768 at a time, in 280 MB (`TestALongListOfChunksIsServedAPieceAtATime` in `internal/exchange` checks the pieces).
- An `estimate` with four million empty selections, 4 MB, took 1 GB to decode. A link now works out what the lists in a large message from a boat or reader would take, and refuses more than 256 MiB
  (`TestAShortMessageCannotClaimHugeLists` in `internal/attack`). Such a message of over 256 kB is scanned once more.
