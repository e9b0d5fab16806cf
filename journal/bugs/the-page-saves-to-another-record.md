# The page saved to another record than the one that was edited

**How it showed.** In Chromium, with the peer's answers held back as on a slow Wi-Fi:

- **Save**, and at once **Add a record**: the correction became a `put`, and the record lost every other field.
- **Save** of a new record, and at once a click on a row: the new record was not saved, and what had been typed was gone.
- A record that had been clicked earlier arrived while "Delete this record?" was asked, and was deleted in place of the one that was shown.
- One record's history was shown under another.
- A question that came late, such as that of **Keep this search**, replaced "Delete this record?" in the one dialog, and its answer counted for both.
- Consent to replace others' records sent whichever file had been chosen meanwhile.

Also, correcting any field rewrote `measurements` if that had an empty row.

**Cause.** The form has one record and one root, and read them again after each request, by when they could be others.

**Fix.** While a save or a delete is under way, opening or adding a record waits for it, and does nothing if it fails or is called off. A record or a history that arrives after the user has moved on is dropped.
Questions wait their turn, and an import is sent again as it was first sent. Rows of measurements that came empty stay.

**Test.** "the page does what was asked of it while the peer is slow to answer" in `web/test/season.test.js`. Each of its six parts fails without the fix.

**Cost.** The next form opens only once the save has been answered.

## Attempts to break it
Every handler that awaits was read for what the user can do meanwhile, and the doubtful ones were run in Chromium. Each of these was seen, and is a part of
"the page loses nothing to a second click or a late answer" in `web/test/season.test.js` that failed before its fix.

| How it showed | Fix |
|---|---|
| A double click on **Choose this** ended the next conflict too, unread, as that had moved under the pointer. One on **Undo** also agreed to "this deletes 12 records", and it would to any question in the queue | A dialog's buttons ignore all but the first click of a series |
| A double click on a question's **Cancel** reached the map, and replaced the position that had been typed for a new record | So does whatever was under the dialog |
| What was typed while a save was under way was dropped, under "Saved" | The form takes no input until the save has ended |
| A save, an undo, a revocation or a choice that failed after its form was closed said so only in that form | It is said at the foot of the page too |
| The end of one import closed the preview of the next file, as if that had been imported. Its error replaced that preview | It touches only its own preview, and an error names its file |
| A list of conflicts that arrived late brought back one that had been ended | Only the latest list is drawn |
| **Sync now** said "Synced." where the command warns of lost commits and late tags. Changes, conflicts and histories didn't say how old they were | They say so |
| A token that was pasted with typesetter's quotes was kept, and from then on the page said that Tidewater wasn't running | It is sent as UTF-8, refused, and asked for again |
| A sort that a new search overtook was reported as a failure | It is dropped |

Two tabs then corrected one field, corrected and deleted one record in both orders, chose different sides of one conflict, and undid one commit, in port and with the station frozen.
Each clash became a conflict, and the second undo changed nothing.

**Cost.** Two clicks on one spot of a dialog must be as far apart as the system's double click.
