# Stations that had traded addresses were never found

Covers `stations-that-trade-addresses-are-not-found`.

**How it showed.** Every station had got another's address, as from DHCP after a power cut, or while a boat was away. Calls exited 3 for good, with "answered instead".

**Cause.** A station that answered at another's address was dropped, and nobody noted where it had been met.

**Fix.** If it is on the roster, the handshake is finished, so that it proves who it is. The address then becomes an alias of that station, for the next try.

**Test.** `TestStationsThatHaveTradedAddressesAreFound` in `link`.

**Cost.** One more failed dial. A fleet of only two that swap addresses still needs a boat's call or `sync --peer`, as each then dials itself.

## Attempts to break it
With real processes, three stations each took the next one's address, and a boat's call was fresh after 1.2 s. A station that advertised another's address held up none of six calls.
Two that had swapped, with the third down, found each other only at a boat's call, as above.

A station that answered where a *boat* was looked for got that address too. Once the boat had it back, `sync --peer` would take it for a station's, and refuse. Now only a dial of a station leaves an alias
(`TestAStationThatAnswersWhereABoatWasDoesNotKeepThatAddress`). Such aliases last until the process ends, so that refusal can still meet a boat that gets an address at which stations had traded places.
