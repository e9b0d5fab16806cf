# `diff` took another escape for a change

**Found by** the reading of the journal (K34).

**How it showed.** A record that was put again with `"a\/b"` for `"a/b"` was listed and counted.

**Cause.** Values were compared as bytes.

**Fix.** `index.SameValue` decodes those whose bytes differ, as groups and conditions do. It still tells `10` from `10.0`.

**Test.** `TestDiff_otherEscapes` and `TestSameValue`.
