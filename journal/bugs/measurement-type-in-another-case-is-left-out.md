# A sum of `measurement:weight` leaves out `Weight`

**Found by** the reading of public reports.

**How it showed.** Three fish of 2,500 g came to 1,600.

**Cause.** Types were compared with their case.

**Fix.** They are compared without it, in searches, sums, rules and `import --update --measurements`.

**Cost, and what is left.** Two types that differ only in case, such as `Co` and `CO`, were then one,
[until a later fix](cobalt-replaces-carbon-monoxide.md).

**Test.** `TestASumTakesEveryCaseOfATypeAndNoFlaw`.
