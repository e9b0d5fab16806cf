# The last station could be revoked from a boat's folder

**Found by** the tests of members, as a lead.

**How it showed.** With the atlas key in a boat's folder, `revoke` of the only station exited 3, but was saved. It then cut off every boat that swapped with that one.

**Cause.** Only `retire` looked for the last station, and `revoke` only for its own peer.

**Fix.** A revocation that would take the last station, by its id, name or token, first asks for a newer roster. It exits 2 if there is no other station, and 3 if none answers. Nothing is saved.

**Test.** `TestRevoke_RefusesTheLastStation`.
