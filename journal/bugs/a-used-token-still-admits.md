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

## Attempts to break it
Five attacks worked, and are fixed. The tests are in `internal/attack`.

| Attack | Fix | Test |
|---|---|---|
| A boat's used token certifies a revoked key, and that credential bars the boat | A bar counts only from a listed station, which makes it only if most witnesses say that the token made that member. Links no longer bar. A bar signed by the revoked key would not do, as the attacker may hold that key | `TestAUsedTokenCannotHaveItsBoatBarred`, `TestARevokedKeyThatShowsItselfHasItsUnusedTokenBarred` |
| Between `join` and the first `serve`, a thief calls as a station, and has itself listed | A station that has noted another member for the token refuses the call, and takes the entry only from a listed station | `TestAStationsTokenIsItsOwnBeforeItFirstServes` |
| The thief's entry is given to a boat that doesn't know the true station yet | A boat learns of new stations only from stations. New addresses and revocations still pass at sea | `TestABoatLearnsOfNewStationsOnlyFromAStation` |
| A station has noted the wrong member, and restarts. It then believed its note for good | It confirms each token with the witnesses once after every start | `TestAStationsWrongNoteOfATokenIsPutRightAfterARestart` |
| A station's used token signs shared tags | See [shared tags](a-revoked-station-still-moves-shared-tags.md) | |

These cost a round trip to the witnesses at a member's first call after a station starts, or 0.5 s if most are silent.
A bar that only an older boat holds stays there, so each of its calls also exchanges rosters. No format changed.

## A station that is cut off
It took a token that it had never heard of for a new one. Now only most witnesses, caught up, can say that a token is new. Without them a station serves the members that it or
a station in reach has noted, and tells others to try later. `join` ends only once most witnesses have noted the token (`TestACutOffStationServesNoSecondMemberOfAToken`, `TestNobodyJoinsInACutOffHarbour`).

**Cost.** Nobody joins while most witnesses are away, which in a fleet of two is one. The commits of a member that joined while a station was away [stay aboard another boat](an-unknown-author-stops-a-call.md) that calls there, until that station has met one that knows.

It didn't serve that member either, against promise 15, as it saw the same of it as of a thief. A join now ends with the station's signed word that most witnesses have noted the member (`ProveJoin`).
The member keeps that, and shows it on each connection to a station. One that has heard nothing of the token takes it from a station that it lists.
`TestAStationThatMissedAJoinLetsThatMemberRead` was the known bug's test, and the boat now also restarts. `TestOnlyItsOwnProofAdmitsAMemberAtAStationThatMissedItsJoin` in `internal/attack` tries another's proof, a cut one, and ones that no listed station signed.
That costs about 130 bytes on each connection to a station, a note, `join-proof`, and `Proof` and `Tw-Proof` in protocol 5.

A member that joined with an older build, or at one, has no proof (`TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself`). Nor is one of use whose signer has been revoked, or joined while the station was away too.
Such a member sends just what a thief does, so 15 and 27 can't both hold for it.

**Attempts to break it.** With real processes, two stations or a site were killed or paused in fleets of 3, 4, 5, 6, 9 and 26. Boats of this build and of both older ones then called at a station that
had been down when two of them joined. All were served wherever one station that had heard of them was up. Losing one of two and two of three stations for good, restoring all,
and moving a folder went as [running.md](../../docs/running.md) says. The error of a `join` without most witnesses now says what to do.

## Boats at sea
They served any member of any token. Beside each call, a boat or reader now fetches the list of the members that tokens have made, if that has changed (`exchange/holders.go`).
It answers no other member of those tokens, and swaps with none (`TestABoatAtSeaServesNoSecondMemberOfAToken`).

**Cost.** A method, `holders`, in protocol 4, and a note of that name. One more small request beside a call, and half a byte for each member of the atlas after one has joined.

**Attempts to break it.** The list was fetched whole, in one message on the call's connection, whenever anybody had joined: 64 kB for 4,000 members. A link too slow to bring it before the call ended would
have paid for it at every call, and never got it. It is now in 32 parts. Only those that differ are sent, a few kB at a time unless they come quickly, and each is saved as it comes
(`TestABoatFetchesOnlyWhatHasChangedOfTheHoldersAndKeepsWhatHasCome`). The request has about 150 bytes in place of 32, and a sync waits for the list for at most 2 s.
In a fleet of over 24, a station that is no witness may lack the members of the last few minutes. It [used to lack all since its start](a-failed-join-leaves-a-wrong-holder.md).

A station's [wrong note](a-failed-join-leaves-a-wrong-holder.md) went to sea with the list, which is fixed.

## New stations in a swap
As a boat learnt of new stations only from stations, one that knew only stations that were down or replaced needed `sync --peer`, even after a swap with a boat that knew others.
A boat now keeps the last eight lists of the stations that a station has signed, and shows them in a swap. The other takes a new station's entry if one that it lists has named it
(`TestABoatLearnsOfAStationInASwapOnTheWordOfOneThatItLists`). That is the word that it would get by calling there. It doesn't pass the lists on, and older boats neither send nor get them.

**Cost.** A method, `roster.signed`, and `Stations` in a swap's greeting, in protocol 4; a note, `station-lists`; and one more small request beside a call.

## Still open
Whoever doesn't know a token's first member can't tell a second from it.
- A boat of an older build, or one that has not called since the token was used, serves it (`TestKnownBugABoatThatSailedBeforeATokenWasUsedServesItsSecondMember`), and may pass its commits on.
  It could ask for a station's signed word on the member, but boats of protocols 2 and 3 have none and must be served, so a thief would claim to be one.
- A station that has never heard of a station's token lists its thief, until it meets the witnesses. It can't wait for them here, as new stations may be all that is left of its fleet.
- Likewise a boat that is pointed with `--peer` at the thief of a station's token believes it, unless it lists the true station.

The proof of a join changes nothing in the first of these. A token can't bind its member to show one, as older builds must be able to join with it.

## Random faults
In 144 random runs, fleets of two to seven had stations stopped, rebooted, wiped, restored, added and retired, while boats joined, swapped, shared tags, synced and were revoked. No root was falsely fresh,
no tag moved, no used token joined, no revoked boat handed over, and every honest boat synced once the faults had ended.
With real processes, boats of protocols 2 to 5 joined, synced, swapped and shared tags at stations of this build and of `d609c87`. `redeemAtOne`, vouchers and the signed lists were read again, and no fault was found.

## Proofs, races, vouchers and signed lists
- With real processes, a boat joined and was revoked while one station of three was down, and then showed its proof there, with the others down. It could read, like any member whose [revocation a station has missed](revoked-boat-writes-through-old-disk.md#still-open). Before proofs it could not.
  Its commit was not handed over, and didn't settle when the others came back. A second `join` with its token was refused.
- In 24 races, five `join`s of one token ran at five real stations, and in 16 of them one station was paused for over 2 s. Each had exactly one winner, whom all five stations then served.
- [A hostile witness](a-hostile-witness-uses-up-tokens.md) could use up any new token, and [a hostile station](a-hostile-station-leaves-a-boat-too-much-to-send.md) could leave a boat a proof or lists that were too long. Both are fixed.
- A swap gave a boat vouchers for a made-up root: a true one of another root, one under a station's name, a boat's own, and those of a station that was revoked before and after. `merge` gave the true root each time.
- A station that was then revoked vouched that a boat's root held all later ones. The boat still carried what built on those, and each `sync` moved its head.
