# A thief's entry locked a boat out for good

**How it showed.** A boat listed the thief of a station's token, whose true member had joined but never served. A boat gets such an entry if it is pointed at the thief, or had an older build at sea.
Every `sync` then exited 3, also after the token was revoked.

**Cause.** A boat believes no station that [has heard of fewer stations](restored-founder-believes-it-is-alone.md) than it has, revoked ones too. And stations take no thief's entry from a boat.

**Fix.** The entry of a revoked token passes from anyone, as it lists nobody. The error says what to revoke. Until then the boat is right to doubt: it can't tell this from a station with an old roster.

**Test.** `TestAThiefsEntryThatOnlyABoatHasPassesOnceItsTokenIsRevoked` in `internal/member`. A boat's `sync` was seen to succeed again too.

**Cost.** None.
