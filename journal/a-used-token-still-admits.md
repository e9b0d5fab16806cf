# A used token admitted again

Covers `a-used-token-still-admits`.

**How it showed.** A second member of a used token skipped `join` and wrote under the first one's name. A revoked boat came back with a new key.
A used station token, with a clock set back, took the honest station's place on the roster. Such a token could also retire that station with a leave,
or bar it with a credential made for any revoked key.

**Cause.** Only `join` looked at used tokens. Of two entries of one token, the roster kept the one that claimed to be older, and leaves and bars counted for the token, whoever made them.

**Fix.**
- A station checks the token of every boat or reader that calls any method, and of every author whose commit is handed over (`Station.tokenHolder`). For a token
  that is new to it, or a second member, it asks the witnesses before it tells them, and takes the word of a majority that has caught up. Without one it keeps to the first member
  that it or any station in reach knows, and asks again after 30 s. That also corrects the notes that refused joins used to leave.
- `revoke` by id also revokes the member's token, if this peer has heard of the member.
- A `Book` keeps the station that it listed first, and drops the entries, leaves and bars of another member of that token (`member/rivals.go`). A station that heard of the wrong one first takes the word of
  most witnesses, and a boat that of the station that it calls at. If the witnesses are split, revoke the token: all rosters then agree again.

Having the atlas key sign each station's entry would be simpler, but needs that key online at each join, and a statement that older boats can't read.

**Tests.** `TestAUsedTokenMakesNoSecondMember`, `TestARevokedMemberThatNeverJoinedCannotComeBack` and `TestAStationThatWasToldOfARivalFirstTakesTheWitnessesWord` in `internal/attack`;
`TestARivalCannotDisplaceRetireOrBarAStation` and
`TestABookThatHeardOfARivalFirstIsPutRight` in `internal/member`.

**Cost.** One note is read for each request of a boat. A join takes two round trips to the witnesses in place of one. A member's first call at a station that hasn't heard of it takes one, or 2 s if a witness is silent.
The answer to `redeem` has changed (shore 3). The roster's format has not. Of two boats that share a token today, one must join again.

**Still open.** A bar's proof is a credential for a revoked key, and an invite key can certify any key. So a boat's used token can bar that boat, as the roster doesn't say
whose the token is (`TestKnownBugAUsedTokenCanHaveItsBoatBarred`). Stations could drop such a bar by their notes of tokens, but one that lacks the note would take it, and the rosters
would then differ for good. A bar that the revoked key has signed would do, but the rosters of older boats hold the present kind.
