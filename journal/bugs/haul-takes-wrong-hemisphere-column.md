# A haul's start took the wrong column of hemispheres

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** 3.25 beside `W` was stored as east.

**Cause.** Of several such columns the last was taken, and `start_lon_dir` was not known as one.

**Fix.** The column right after the coordinate comes first, and may start with that coordinate's own heading.

**Test.** `TestHemisphereColumns`, in `internal/front/dwc`.

**A second look.** That fix held only for a column straight after its coordinate, and missed `ShootEW`. A heading is now parsed into its axis, its owner (`start`) and its part. A companion with the coordinate's owner wins, wherever it stands. Those with none are paired with the coordinates by their order. Under unknown headings, letters after both coordinates count. `TestCompanions` has these cases.
