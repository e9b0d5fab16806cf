# A patch could not be undone once the put under it had been

**Found by** the promise checker.

**How it showed.** The patch stayed, and was listed as written since, though nobody had written its field.

**Cause.** A revert restores no value of a row that is gone, as a concurrent put may have removed it.

**Fix.** It does if that row was replaced by a revert that had seen the patch. Going by the restored stamp's answered fields was tried first, and missed rows from before exact commits.

**What remains.** The field then has the put's value, as the put's revert had left it alone. Reverting the put again lists it, and doesn't change it.

**Test.** `patch_is_undone_after_the_put_under_it` in `test/oracle`
