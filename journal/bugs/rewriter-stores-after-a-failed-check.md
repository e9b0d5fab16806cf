# A chunk that was made of a damaged one is stored, if its writer is flushed after the error

**Found by** the tests of the store.

**How it showed.** `TestRewriter/hashes_what_it_has_not_made` failed in the full run, and then in half of 18,000 runs by itself.

**Cause.** If the old chunk's hash was ready during a `Put`, that returned the damage, and left the new chunk in the queue. The test's `Flush` then stored it. The caller had its error, so no root named that chunk.

**Fix.** A rewriter that has failed gives the same error until it is closed. The test is unchanged, and passed 200 times of 200.

**Test.** `TestRewriter/stores_nothing_after_a_failed_check`
