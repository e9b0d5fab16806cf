# NCCSV's `time_zone` and `positive` were ignored

**Found by** the testing of the known list.

**How it showed.** Times in `US/Pacific` were eight hours off, and heights became negative depths.

**Cause.** Only units, scalars and fill values were read.

**Fix.** A time that is a text gets its zone's offset, and an unknown zone is refused. A number that counts the other
way than its term is negated. The zones add about 450 kB to the binary. In the hour that comes twice in autumn, either
offset may be taken.

**Test.** `TestNCCSV`.
