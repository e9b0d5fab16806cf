# A used token passed at a boat that had sailed before it was used

Covers K60. **Found by** [the attacks on tokens](a-used-token-still-admits.md#still-open).

**How it showed.** A boat sailed. Another member joined, and a thief made a second key from its token. At sea the boat served the thief, and took its commits.

**Cause.** A boat served any member whose token was not in its list, as members of older protocols had nothing to show. Those protocols have gone.

**Fix.** A member that is not in the list must show [the proof of its join](../../docs/protocol.md#links): on each request, in a swap's greeting, and in a file.
A boat also refuses a call from a station that it has neither listed nor dialled, unless a listed one vouches for it. A station that listens, but has not yet started, had no gate for a moment, and now refuses boats.

Two stricter rules would have refused honest members at sea:
- *Always want a proof.* Members from before protocol 5 have none until their next sync, and on a slow link a boat may have only a part of the list. So the rule holds once the list has been whole, which has all those members.
- *Take only a listed station's word.* All the stations that a boat knows may have been replaced. So a proof carries its signer's credential.

**Tests.** `TestABoatThatSailedBeforeATokenWasUsed_ServesOnlyItsFirstMember`, `TestABoatAtSea_SwapsWithAMemberOfStationsThatItNeverKnew`, `TestABoatAtSea_ServesNoStationThatItHasNotHeardOf`.
The attack tests' rogues now get a proof, as a member does, or boats would not listen to them.

**Cost.** A proof has up to 387 bytes in place of 96, once on each connection and in each greeting. A note, `holders-whole`.
A member that joined after a boat's last call is refused by it in two cases: its file was written by an older build, or it has only an older proof, from a station that the boat doesn't list. A sync of that boat ends both.

## Still open
The chain was [built later](../chain-of-warrants.md).

The thief of a *station's* token passes where that station is unknown (`TestKnownBugAStationThatMissedAStationsJoinServesItsThief`), and can vouch for the thief of a boat's there.
Stations could want proofs of each other too. But one that is restored from an old backup must catch up from stations that all joined later, at stations that it never knew, and it would then refuse the only copies of the atlas.
That needs a chain of words back to the founder, which existing stations don't have. It was not built.
