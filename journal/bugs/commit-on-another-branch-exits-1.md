# A commit on a root with a clone's branch exited 1

**How it showed.** A boat was cloned with its memory. `commit --root` on a settled root that held the other clone's commits exited 1, where the documents say 3. Nothing was written. Found by the tester of the core.

**Cause.** `prepareParent` passed `ErrForked` on without a class.

**Fix.** It gives it that of a wait, as the same commit works after a sync.

**Test.** `TestACommitOnARootWithAnotherBranchWaitsForASync`.

**Cost.** None.
