# A haul's start took the wrong column of hemispheres

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** 3.25 beside `W` was stored as east.

**Cause.** Of several such columns the last was taken, and `start_lon_dir` was not known as one.

**Fix.** The column right after the coordinate comes first, and may start with that coordinate's own heading.

**Test.** `TestHemisphereColumns`, in `internal/front/dwc`.
