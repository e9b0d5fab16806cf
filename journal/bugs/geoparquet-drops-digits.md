# GeoParquet dropped digits beyond 15

**Found by** the known list.

**How it showed.** `0.12345678901234567891` came back from an export as another number.

**Cause.** A column of decimals is one of doubles. To make it text for one long number would hide it from every GIS.

**Fix.** The column stays. If a double would give back another number, the row has that number in a column `_digits` too. An import takes it
from there, unless the double has been changed since.

**Cost.** One more column, in just the exports that need it. An answer with numbers of over 15 characters is read once more: 100,000
records with positions of 17 digits took 0.7 to 0.9 s of CPU, and had taken 0.4 to 0.5.

**Test.** `TestGeoParquet_KeepsEveryDigit`.
