# A zip with an accent in a name was refused

**Found by** the tests of files.

**How it showed.** `invalid file name`, for a zip that Windows had made.

**Cause.** Names without the flag for UTF-8 were left undecoded.

**Fix.** A name that is not UTF-8 is taken from its Unicode extra field, or else read as code page 437. A tar's is read as Windows-1252.

**Test.** `TestZipNames`, `TestContainers`.
