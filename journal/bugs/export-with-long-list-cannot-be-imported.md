# An export with a long list could not be imported

**Found by** the tests of `d98252e2`, in the part "clients".

**How it showed.** The CSV file or archive of a record of 889 kB was refused as over 1 MiB.

**Cause.** A list in a field of its own comes back as text, whose quotes are escaped.

**Fix.** Where an export's row would not fit a record so, its lists and objects are read as such. Shorter ones still come back as text.

**Tests.** `TestAnExportWithALongListComesBack`, in `internal/front/dwc`.
