# `flaws` doesn't list a numeric term that is no number

**Found by** the work on the manual.

**How it showed.** An uncertainty of `10-May` was counted by its import, and never again.

**Cause.** `problemOf` named only some of the numeric terms.

**Fix.** Any term that an import reads as a number is checked, with the kind `number`.

**Test.** `TestInspector`.
