# A condition compares values in different units

**Found by** the known list.

**How it showed.** `measurement:length>50` found a fish of 120 mm, and missed one of 0.9 m.

**Cause.** A condition read the value alone.

**Fix.** Before a search compares a number other than 0 with a field that has a unit, it counts the records that it tests by
their units. If those state several, and no condition names one, it is refused. That covers measurements, `organismQuantity`
and `sampleSizeValue`, in corrections too. To look only at the matches would pass a search that misses the fish in metres.

**Cost, and what is left.** Such a search takes one more count, which is the same for every bound, so stations answer it from
memory after the first. At sea, a boat that keeps only the matches checks those, and says so. A value with no unit is
compared with any.

**Test.** `TestAConditionComparesOnlyValuesOfOneUnit` and `TestACorrectionComparesOnlyValuesOfOneUnit`. The script `sums` had
expected the mixed answer.
