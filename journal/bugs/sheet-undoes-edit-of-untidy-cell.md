# An untouched untidy cell undid its correction

**Found by** the tests of `d98252e2`, in the part "edits".

**How it showed.** `12,5`, `25/12/2020` or a name with a trailing space was corrected after the export. The sheet wrote the old value back, tidied.

**Cause.** The cell was compared after the reader had tidied it, and the value before.

**Fix.** A row brings its cells as they are written, and one that equals its exported text is untouched. A heading that is a field's very name means that field. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateFindsTheRoot` and `TestUpdateColumn/untidy_dates`, in `internal/front/dwc`.
