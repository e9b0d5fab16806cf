# A restored founder believed that it was alone

Covers `restored-founder-believes-it-is-alone`, `old-roster-backup-says-fresh` and `founders-backup-false-fresh`.

**How it showed.** The first station went back to a backup from before the others joined. It called one disk "handed over", and its old root fresh.

**Cause.** It trusted its roster. A boat's newer one was merged only after the answer, and the memo's witnesses were dropped.

**Fix.**
- If the digests differ, a station shows its roster before anything else. A boat that knows of a station that it lacks shares its own and calls again, and the station ends such a call unanswered.
  With a station of protocol 2, a boat shares its roster first. A boat of protocol 2 with another roster gets neither `HandedOver` nor `fresh` from a lone station that can't prove its disk.
- A copy of the roster lies beside the memo, and is merged when the folder is opened in the same place.
- A station that caught up only by hearing from all on its roster notes who those were. If a witness turns up that was not among them, it is no longer intact, and must hear that one, or most witnesses.

A lone station without a memo, which nobody has called, can't know of others. So [operations.md](../docs/operations.md#backup) says to restore the newest roster too.

**Tests.** `TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone`, `TestAMemoGivesARestoredFounderItsRosterBack`, and the last of the quorum's scenarios in `old-disks`.

**Cost.** `Hello.Stations` and `Notice.Roster`, in protocol 3. A round trip more for each call at a station of protocol 2. After a reboot of all, a new witness holds up reads until it has answered once.
