# Stations that had traded addresses were never found

Covers `stations-that-trade-addresses-are-not-found`.

**How it showed.** Every station had got another's address, as from DHCP after a power cut, or while a boat was away. Calls exited 3 for good, with "answered instead".

**Cause.** A station that answered at another's address was dropped, and nobody noted where it had been met.

**Fix.** If it is on the roster, the handshake is finished, so that it proves who it is. The address then becomes an alias of that station, for the next try.

**Test.** `TestStationsThatHaveTradedAddressesAreFound` in `link`.

**Cost.** One more failed dial. A fleet of only two that swap addresses still needs a boat's call or `sync --peer`, as each then dials itself.
