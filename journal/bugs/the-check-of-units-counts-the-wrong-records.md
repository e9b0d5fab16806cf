# The check of units passes a mixed search, and refuses sound ones

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** `measurement:length>50` with `measurement:weight>1000` left out a fish in metres and kilograms, with exit
0. Yet searches were refused for `individuals` beside `Individuals`, for the unit of a value such as `many`, and for one
that `measurementUnit:age!=months` had ruled out.

**Cause.** [The check](condition-compares-millimetres-with-metres.md) counted units among the records that met all other
conditions, comparisons too, whether or not they had a number. It took only `=` to say anything of a unit.

**Fix.** It counts among the records that have a number in each compared field. It leaves out the units that a condition
rules out, and spells them [as it does types](cobalt-replaces-carbon-monoxide.md).

**Cost, and what is left.** The check needs records that a boat which keeps only the matches lacks. So such a search waits
about 6 s for a silent station, as other checks do, before it answers from what is aboard.

**Test.** `TestUnitsAreCheckedAmongJustTheValuesThatAreCompared`.

**No test is expected to fail for this,** as the wait of 6 s is a time on the clock.
