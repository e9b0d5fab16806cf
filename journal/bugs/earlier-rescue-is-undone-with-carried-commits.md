# An earlier build's rescue is undone with its carried commits

**Found by** reading [an earlier fix](undone-rescue-erases-carried-commits.md).

**How it showed.** As that bug did, if d98252e2 or 173a2ce3 had printed or committed the file.

**Cause.** Their files name no current members, and their rescues no carried writers.

**Fix, for files.** Each header names its author. If a file has several and doesn't say who is current, the rescuer asks for the list of members. If any author is revoked, the others count as current.
A new file of several authors always has the list, even if it is empty. The roster alone was tried first, and failed with the real program: `revoke NAME` lists the token, and a header has the member's key.

**Fix, for rescues.** If the first commit's message doesn't tell of carried writers, the revert looks up the originals that have arrived since. It leaves and lists those of current members, unless the rescue has no others.
Today's message also says if nothing was carried.

**Cost.** An earlier build's rescue of a member that is not revoked is only partly undone if just some of its originals have arrived. The rest is listed.
An old file takes one more call. If that fails, the rescue goes on with what its peer knows.

**What is left.** An old file with no revoked author doesn't say whose folder printed it. A committed copy has only its original's writer, whose member no station knows until the original arrives.
So a revert sees the same copies whether one boat wrote as two writers or carried another's commits. Refusing such reverts would stop the ordinary ones too, as a boat's imports and edits have different writers.

**Test.** `TestRescue_OfAnEarlierBuildsFileIsUndoneWithoutCarriedCommits`, `TestRescue_ThatDoesNotTellOfCarriedCommitsIsUndoneOnlyAnyway`.

**Since then** such a revert is refused: see [what earlier builds left unclear](../unclear-old-data.md).
