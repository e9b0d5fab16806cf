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
