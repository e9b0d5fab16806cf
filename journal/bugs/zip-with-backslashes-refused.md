# A zip with backslashes in its names was refused

**Found by** the tests of files.

**How it showed.** `file does not exist`, for a folder that PowerShell had zipped.

**Cause.** Go's reader lists such a file under its whole name.

**Fix.** Backslashes become slashes when the zip is opened.

**Test.** `TestZipNames`.
