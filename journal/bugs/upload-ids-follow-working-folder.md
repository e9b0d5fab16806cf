# The same upload was doubled

Covers `upload-ids-follow-working-folder`.

**How it showed.** An upload called `occurrence.csv` got ids with the name of the folder that `serve` was started from.

**Cause.** `nameFromPath` made an upload's bare name absolute.

**Fix.** An upload with so common a name, and rows without ids, is refused until the data set is named. The error says how to keep the ids of an earlier upload.
Leaving the folder out would have doubled each such data set once more, and let different ones overwrite each other.

**Test.** `TestAnUploadsIDsDoNotDependOnTheWorkingFolder` in `internal/dwc`.

**Cost.** Such an upload needs a name.

## Attempts to break it
In Chromium, at sea, `occurrence.csv` and `data.csv` with ids were taken. Without ids they were refused with advice to give `--dataset`, while the field for that was folded away under another name.
The page now names the field and opens it (`web/test/season.test.js`).
