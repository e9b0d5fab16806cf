# Revert and resolve ended conflicts that nobody was shown

Covers `revert-drops-conflicting-values`, `resolve-drops-unseen-value`, `conflicts-ended-unseen`.

**How it showed.** Undoing a delete ended the record's conflicts, and undoing one side of a conflict dropped the other. Resolving a field dropped a concurrent delete, and any value that had come since the list was read.

**Cause.** Revert compared and restored only the values shown. Resolve committed on the head, and every edit replaces the marks that it has seen.

**Fix.** Revert brings a record back with a patch of nothing, as a tombstone keeps all values. It writes a field only if that replaces no other value, and lists the conflicts that the commit had ended.
Resolve takes the root that was shown, which the page and `--combine` give. Without one it refuses if a value has come since the peer last listed that conflict. It refuses any other field while `_deleted` is in conflict.

**Test.** `TestUndoingADeleteKeepsTheRecordsConflicts`, `TestUndoingAResolutionListsTheConflictThatItEnded`, `TestUndoingOneSideOfAConflictKeepsTheOther`, `TestResolvingAFieldLeavesADeleteInConflict`
and `TestResolvingReplacesOnlyWhatWasListed`. `TestNoCommandMakesAValueVanish` plays random commands of all kinds; `TIDEWATER_SEASONS=400` plays more.

**Cost.** New fields in the socket's and the API's messages. Listing conflicts writes a note, of the last 4,096.
At sea, undoing an import exits 3 if what it displaced is not aboard. A plain `patch` still ends a conflict with a delete, by the merge rule.

## Attempts to break it
**Broken, and fixed.**
- Undoing the put that added a crowded record deleted the record, with others' concurrent values that its summary hid. Revert now reads the record's dots, and leaves it alone
  if it has a commit that was not seen (`TestUndoingLeavesWhatOthersWroteToACrowdedRecord`).
- `resolve ID _deleted=true` without a root deleted an edit that had come since the list, as every edit is listed as `false`. Those are now told apart (`TestResolvingToADeleteTakesNoEditThatWasNotListed`).
- Conflicts of crowded records, and those after the first 4,096, were not noted, and had no guard. The first are now noted. The others are read again at the root of the list
  (`TestResolvingReplacesOnlyWhatWasListedOfACrowdedRecord`, `TestResolvingReplacesOnlyWhatALongListHad`).
- An open page, or another HTTP client, listed the new value, which then counted as shown to all. And a list with `limit=1` was not noted. A list over HTTP is now always noted, and never adds to what
  was noted of a conflict (`TestAnotherUsersListShowsNothingToTheFirst`; `TestOneClientsListOfConflictsShowsNothingToAnother` in `internal/api`).

**Cost.** A new note, and a new field in the socket's message. Once a listed conflict has got another value, an HTTP client must give the root. An edit of any field of a crowded record by another member keeps revert from all of it.

A conflict that nobody has listed has no guard. Its user names the field and a value and was shown no others, just as with `patch`, which replaces the head's too.

## Two users of one folder
**How it showed.** One person listed a conflict, a value came, and another person listed it too. The first one's `resolve` then replaced that value. A list on the command line also counted for HTTP clients.

**Cause.** The folder had one note of what was shown. It was thought that only requiring `--root` could help, as the commands are the same whether one person runs them or two. But their terminals differ.

**Fix.** There is a note for each user. On the command line that is an account and its terminal's session, or the account alone where there is no terminal; on Windows it is the shell. All HTTP clients are one more, whose
first list counts. A user who has not listed a conflict may replace only the values that were in everybody's list of it.

**Test.** `TestUsersOfOneFolderDoNotShareWhatTheyHaveListed`; `TestAListInAnotherTerminalShowsNothingInThisOne` in `cmd/tidewater`.

**Cost.** A field in the socket's arguments, and notes for the last 32 users. An older note counts as one more user's. Once another user has ended a conflict, a new one of that field must be listed before it is resolved, or over HTTP be given its root.
Whoever takes over a terminal takes over what it has shown, and scripts without one that share an account are one user, so they must give `--root`.

## A false alarm of the model
Season 1052 said that keeping both edits dropped a row. One side was a resolution that had been shown that row, and had chosen `null`, so the row was meant to go. The model counted a row as
dropped only if it left the resolver's view, and a concurrent list still had it. It now also knows what a resolution has rejected, and lets only a combination drop that.

## Attempts to break the users' notes
Tried with real terminals, pipes, `setsid` and HTTP. `sudo` and `ssh -t` were stood in for by a new terminal for each command, which is what they give.

**Broken, and fixed.** After 32 other sessions had listed conflicts, a user's note was gone, and its `resolve` replaced a value that only those had seen. One `ssh -t` in a loop is enough for that.
A note that is dropped now goes into one for all earlier users, which has the values that they all saw (`TestManyOtherUsersListsShowNothingToTheFirst`). That has at most 4,096 conflicts, and not those past the start of a longer list.

**Cost.** Whoever has a new terminal for each command never has a list of their own. Once a field's conflict has got another value, or has been resolved and come again, they must give `--root`, as the refusal says.
`3d70ca8` let them list it again.

**The model's allowance** for season 1052 was checked. It holds only what a resolution that wrote was shown and left out, and only a combination may use it. No other command may drop more than before.

## Lists that no note tells of
**How it showed.** A dropped note lost the root of its long list, so a conflict past the first 4,096 was guarded only by the lists of the last 32 users. If those all had a later value, the first user's `resolve` replaced it.
The same went for whatever no longer fitted in a note. And over HTTP only the first long list's root is kept, so a conflict at the end of a second had no guard at all.

**Fix.** The folder notes that it has forgotten something. From then on, a `resolve` without a root is refused unless that user's own note has the conflict.

**Test.** `TestAfterManyOtherUsersListsTheEndOfALongOneIsStillGuarded`, which was the test of the known bug, and `TestTheEndOfASecondLongListOverHTTPIsGuarded`.

**Cost.** A new note, in folder 4. In a folder where over 4,096 conflicts have been listed, and some of them forgotten, a `resolve` that has neither a list before it nor `--root` is refused from then on.
Both ways always work, and the refusal names them. A script that lists nothing can give the root that `status` prints.
