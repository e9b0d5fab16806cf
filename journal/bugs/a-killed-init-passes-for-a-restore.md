# An `init` that was killed left an atlas that took itself for a restored one

**Found by** the tests of power cuts and clocks.

**How it showed.** `init` could not be repeated, no `sync` was fresh, and `status` asked for `repair --accept-loss`.

**Cause.** The identity was saved before the store and the roster were set up. An identity beside a blank store looks like an emptied disk.

**Fix.** The empty file `identity.founding` is there from before the key is made until the atlas is complete. A repeated `init`, or any
opening, finishes the work. To save the identity last, as `join` does, would have a repeat delete a store and a key beside no identity,
which is also what a damaged folder looks like.

**Cost.** Two more syncs of the folder for an `init`.

**Test.** `TestInit_CanBeRepeatedAfterAKill`.
