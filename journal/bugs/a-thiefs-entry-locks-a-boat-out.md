# A thief's entry locked a boat out for good

**How it showed.** A boat listed the thief of a station's token, whose true member had joined but never served. The entry was planted; a boat gets one if it is pointed at the thief, or had an older build at sea.
Every `sync` then exited 3, also after the token was revoked.

**Cause.** A boat believes no station that [has heard of fewer stations](restored-founder-believes-it-is-alone.md) than it has, revoked ones too. And stations take no thief's entry from a boat.

**Fix.** A station takes the entry of a revoked token from anyone, as it lists nobody. Boats still don't, as older stations would then lock them out. The error says what to revoke. Until then the boat is right to doubt: it can't tell this from a station with an old roster.

**Test.** `TestABoatThatListsAThiefSyncsAgainOnceThatTokenIsRevoked` in `internal/attack`.

**Cost.** None.

## Attempts to break it
Its test fails without the fix. The rest was only read. A thief gains nothing, as the entry of a revoked token that was never used passed already.
