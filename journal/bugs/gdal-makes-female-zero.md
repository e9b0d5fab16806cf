# An export whose types GDAL has guessed has `0` written over `F` and `no`

**Found by** the tests of the clients.

**How it showed.** `ogr2ogr -oo AUTODETECT_TYPE=YES` and `import --update` rewrote those columns, with exit 0.

**Cause.** GDAL takes t, y, yes, on and their opposites for booleans. Only `true` and `false` were known to become 1 and 0.

**Fix.** Such a column is in doubt, as people recode on purpose too. Any other text that the column has kept shows that no program did it.

**Test.** `TestUpdateColumn/words_made_bits`
