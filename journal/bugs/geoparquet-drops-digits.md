# GeoParquet dropped digits beyond 15

**Found by** the known list.

**How it showed.** `0.12345678901234567891` came back from an export as another number.

**Cause.** A column of decimals is one of doubles. To make it text for one long number would hide it from every GIS.

**Fix.** The column stays. If a double would give back another number, the row has that number in a column `_digits` too. An import takes it
from there, unless the double has been changed since.

**Cost.** One more column, in just the exports that need it. Every format's survey of its columns reads each number of over 15 characters.

**Test.** `TestGeoParquet_KeepsEveryDigit`.
