# A respelt cell undid a later edit

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** pandas wrote `4.0` for `4`, and LibreOffice `10:30:00` for `10:30`. Both replaced later corrections.

**Cause.** The list of spellings had only those that lose something.

**Fix.** Numbers, times and booleans are compared as such. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/pandas`, in `internal/front/dwc`.
