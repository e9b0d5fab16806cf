# An OGC download over a restart respelt values

**Found by** clients.

**How it showed.** After a restart between two pages, GDAL got the text 2019.200 as 2019.2, and exited 0.

**Cause.** A later page dropped the error of its forgotten view, and went on with no schema.

**Fix.** It fails, as a first page does. So no download of a layer outlasts a restart.

**Test.** `TestAForgottenViewHasNoFirstPage`.
