# Stations kept wrong notes of tokens, or had none

**How it showed.**
- A station had noted another member for a token than most witnesses had, as after a join that was cut off and then repeated in another folder. The note was planted to show that. It kept that until one of the two called there.
  Meanwhile it gave boats a list with the wrong member, by which they refuse the true one at sea.
- In a fleet of 27, two stations that were no witnesses knew nothing of a boat eight minutes after its join. Cut off, they refused its call. Their lists lacked it too, so boats would serve a second member of its token.

**Cause.** Stations compared only which tokens were used, and kept their own note of each. Those that are no witnesses in a large fleet fetched the tokens only once after each start.

**Fix.** An inventory compares the members too. A station that meets another member for a token asks the witnesses, and takes the word of most (`checkTokens`). In a large fleet each station compares with one witness.
`all_copies` still goes by the tokens alone, as older builds may have left two witnesses split for good.

**Tests.** `TestAStationsWrongNoteOfATokenIsPutRightWithoutACallOfItsMember` in `internal/attack`, and `TestAStationOfALargeFleetAsksOneWitnessForNewTokens` in `internal/station/custody`. With the fix, the 27 processes took that call.

**Cost.** In a large fleet, each station fetches all used tokens from one witness at its first inventory after a join: some 300 bytes a member. The sum in `stock` has changed (shore 5).

## Attempts to break it
In a fleet of 27 real stations, a boat with no proof joined, and all five witnesses were killed 5.5 minutes later. Three of ten other stations served it, and from the rest it moved on to one that did.
Inventories are 5 to 7.5 minutes apart. In a build with 10 s between them, all ten served it. The first test fails without `checkTokens`.
