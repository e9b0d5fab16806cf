# Revoking a station shut out at sea those who had joined there

**Found by** the attempts to break [the fix that caused it](used-token-passes-at-sea.md).

**How it showed.** An only station was replaced and revoked. A boat that heard of that in a swap then refused a member that had joined there after it sailed.

**Cause.** That member's proof had only the revoked station's word, and can be renewed only ashore.

**Fix.** Boats and readers take a revoked station's word on a join. Stations still don't.

**Cost.** Nothing shows when a word was given. So whoever has both a revoked station's key and a used token passes at a boat that sailed before the token was used.

**Test.** `TestABoatAtSea_ServesAMemberWhoseStationWasRevokedSince`.
