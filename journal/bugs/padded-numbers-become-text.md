# Numbers that a format had padded became text

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** The untouched 3 was written as `"003"`.

**Cause.** Leading zeros over a number always counted as an edit.

**Fix.** They are one only if other numbers in the column have stayed shorter.

**Test.** `TestUpdateColumn/padded_by_a_format`, in `internal/front/dwc`.
