# A revoked station could move any shared tag

Covers `a-revoked-station-still-moves-shared-tags`.

**How it showed.** A revoked station's key signed an entry with the highest version, and a reader passed it on. The tag named another root, and could never be corrected or deleted.

**Cause.** An entry was checked against its signer's credential, and never against the roster. The next version wrapped to zero.

**Fix.** A station takes a tag from a boat or reader only if it has caught up, and the signer is not revoked. Between stations, and from a station to a boat, such entries still pass,
so true tags stay and reach new peers without being signed again. But they never change a tag's root, and a peer that was misled before it heard of the revocation gets the true entry back.
A version is passed over if it is beyond a limit that rises with the time, so every entry can have a successor.

**Tests.** `TestARevokedStationsTagsStayAndItMovesNone` and `TestNoVersionIsTooHighToBeDeleted`, in `internal/directory`.

**Cost.** If every station loses its disk, boats can't bring back the tags that a revoked station signed. A station that has not heard of the revocation still believes the
revoked one, as in everything else.

## Attempts to break it
**A station's used token moved any tag.** The second member that it makes has a true credential and is not revoked, so any reader could pass its entries on.
A station now takes a tag from a boat or reader only if the roster lists the signer, and a rival counts as revoked, which puts right what one has moved (`TestAStationsUsedTokenSignsNoTag`).

Where an older build had deleted a name, and the signer of that was revoked, a station that still had the first entry brought it back.
[The witnesses now decide](a-hostile-station-moves-a-shared-tag.md) between two roots, whoever signed them.
