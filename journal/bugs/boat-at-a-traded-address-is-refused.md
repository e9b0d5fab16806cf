# A boat was refused at an address that a station had left

Covers K91. **Found by** [the attempts on traded addresses](stations-that-trade-addresses.md#attempts-to-break-it).

**How it showed.** `sync --peer` exited 3 with "that is a station's address", until a restart. At the address where the caller had joined, it did so after a restart too.

**Cause.** That refusal keeps a swap from passing for a port call. It went by every address at which a station had ever answered.

**Fix.** It goes by the roster, and by the last address that the user gave for a station if the roster didn't have that, as with a gateway. Other aliases are only tried when dialling.
An address that an older build noted counts as a gateway until the next `sync --peer` with that station.

**Tests.** `TestATradedAddressIsFreeOnceTheStationsHaveLeftIt`, `TestABoatAtAStationsFormerAddressIsSwappedWith`.
