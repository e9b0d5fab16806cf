# A zipped table with no extension was refused

**Found by** the tests of files.

**How it showed.** What pandas writes for `to_csv("catch.zip")` had no tables.

**Cause.** Tables were known only by their extensions.

**Fix.** A text whose name gives no format is judged by its lines, as a `.txt` is.

**Test.** `TestContainers`.
