# `members` gave old names and revocations, and left out a revoked founder

**How it showed.** Each of these exited 0, but for the last. Found by the tester of the fixes to the shore, and the first and third by the tester of the operator's tools.
- A boat or reader in port listed a revoked member as not revoked, until its next `sync`.
- A station that had been off or restored, and was not serving, did so too, and showed one boat's name beside another's id.
- The first station was not listed once it was revoked.
- After a revoked member's name was given again, a boat with the atlas key refused it as the name of several.

**Cause.** Only ids and times came from the witnesses. Names and revocations were the peer's own. And the first station, which redeems no token, was known only from the stations that the roster still lists.

**Fix.** The station that gathers the list also takes in each witness's names and roster, and counts a witness only if that worked. A boat or reader then fetches both from that station, unless the answer says that it has the same.
`HearNames` brings the roster too. Revoked stations are listed from the roster.

**Tests.** `TestMembersHasTheNamesAndRevocationsOfTheWitnesses`, `TestMembersListsAFirstStationThatIsRevoked`, `TestANameThatIsGivenAgainAfterARevocationMeansTheNewMemberOnABoat`.

**Cost.** A round trip more between stations. One or two more for a boat that has news to fetch, or whose station is older than protocol 6, which gains two fields.
A peer that has no room to save the news fails, where it gave the old answer. An older station passes on only the names and revocations that it has itself.

## Still open
Names are taken in by saving them, so this fix made `members` fail on a disk with no byte free, once there is a new name (`TestKnownBugADiskWithNoByteFreeCannotListTheMembers`).
A witness that can't save one doesn't count either. With one of three that full and another down, no peer gets the whole list (`TestKnownBugAFullWitnessAndOneThatIsDownLeaveTheMembersUnlisted`).
The fix stays, as the old answer was wrong. To answer from names that are held only in memory was not tried.
