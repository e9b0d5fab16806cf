# The same upload was doubled

Covers `upload-ids-follow-working-folder`.

**How it showed.** An upload called `occurrence.csv` got ids with the name of the folder that `serve` was started from.

**Cause.** `nameFromPath` made an upload's bare name absolute.

**Fix.** An upload with so common a name, and rows without ids, is refused until the data set is named. The error says how to keep the ids of an earlier upload.
Leaving the folder out would have doubled each such data set once more, and let different ones overwrite each other.

**Test.** `TestAnUploadsIDsDoNotDependOnTheWorkingFolder` in `internal/dwc`.

**Cost.** Such an upload needs a name.
