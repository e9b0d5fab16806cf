# A root of two lost stations ended `fresh` for all

**Found by** the tests of [the proof of a forgotten root](forgotten-root-goes-unnoticed.md).

**Cause.** That no active station knew a signed root was taken for proof that disks had gone back. But its signer had been retired, and had taken it along.

**Fix.** It is proof only if the signer itself has forgotten it.

**Test.** `TestARootOfRetiredStationsIsNoProofOfARollback`.
