# An export that pandas saved as JSON had its dates overwritten with milliseconds

**Found by** a test of the clients.

**How it showed.** After `read_csv(parse_dates=…)` and `to_json`, `import --update` wrote numbers such as 1584057600000 into every untouched date, and exited 0.

**Cause.** The comparison knew a spreadsheet's numbers of days, but not this default of pandas.

**Fix.** A number that is the exported date's first instant is untouched. Another such number in a date's place is refused, with the way to save it: it shows neither the zone, nor whether a month or a day was meant.

**Test.** `TestDatesThatAProgramHasMadeMillisecondsInJSON`.
