# A condition finds no measurement in OBIS's Parquet

**Found by** the known list.

**How it showed.** `measurement:length>50` missed a cod of 62 cm.

**Cause.** The measurements stayed nested under `extensions`.

**Fix.** The import moves them to `measurements`. Rows with none of the standard's fields are refused.

**Cost, and what is left.** No real download was at hand. OBIS's description names the group and the extension, but not its
columns, so a row is taken for its event's only if it names an event and no occurrence. Earlier imports need `--replace`.

**Test.** `TestParquetWithMeasurementsUnderExtensions`.
