# A boat at a station's address passed for it

**Reproduction:** `a-boat-at-a-stations-address-passes`.

**How it showed.** `sync --peer STATION`, with or without `--no-wait`, exited 0 after a swap with whichever boat answered there.

**Cause.** `partner` took the role of whoever answered.

**Fix.** At the address of a station of the roster, or one at which such a station has answered, only a station counts; the call tries on and exits 3.
`--no-wait` with a boat exits 2 before anything is swapped.

**Tests.** `TestBugABoatAtAStationsAddressPassesForIt` and `TestNoWaitIsRefusedWithABoat` in `internal/attack`.

**Cost.** A boat that honestly has a station's former address can't be called at it.
