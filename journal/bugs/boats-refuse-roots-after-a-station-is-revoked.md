# Boats refused every root after a station was revoked

Found by the test of the shore.

**How it showed.** One station was down, another had joined, and one of its two vouchers was revoked. A boat that had been at sea could not list it, and refused its seals.

**Cause.** A revoked station's warrant is void, and nothing took its place.

**Fix.** [The atlas key vouches](../one-gate.md#warrants) for the stations that remain.

**Cost.** One more statement in the roster, of 16 bytes a station.

**Test.** `TestRevoke_OfAVoucherLocksNoBoatOut`, `TestChain`.
