# A station's sender of batches waited for itself

**Found by** CI: `TestDryRun_ComesNearAndChangesNothing` failed with "338840 bytes were foretold, and 833017 carried".

**How it showed.** A station sent a boat nothing for 18 s. The boat then gave up its recipes, and fetched the changed leaves whole. Walks use the same sender, and would stall and be asked again.

**Cause.** A batch of over 128 KiB is followed by nine empty entries in a queue of eight, so that no other is made before it has gone. The goroutine that empties
that queue also sends a batch that has waited 50 ms for more. If that one was so large, it waited for room that only it could make. It took a source that paused
late in a large batch, which a busy machine's does. The change of lead in the same log had no part in it.

**Fix.** That goroutine queues only the batch, and only into an empty queue. It costs nothing.

**Test.** `TestABatchSenderGoesOnAfterALargeBatchThatWaitedForMore`, which hung every time.
