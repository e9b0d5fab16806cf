# An export with `--fields measurement:TYPE` can't be imported again

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** `import --update` refused the untouched file, so none of its other columns could be corrected.

**Cause.** The column [now has values](fields-gives-an-empty-column-for-a-measurement.md), and the update compared them with
a field of that name, which no record has.

**Fix.** An update reads the column as the export did. An untouched cell writes nothing, and a changed or cleared one is
refused.

**Cost, and what is left.** An earlier build left that column blank, so its export needs `--untouched`.

**Test.** `TestASheetMayShowMeasurementsByTheirType`.
