# An export made a private file readable by all

**Found by** the tester of disks and files, as a lead.

**How it showed.** `export` and `sync --to-file` replaced a file of mode 0600 with one of 0644.

**Cause.** The new file was made under another name, with the default mode, and renamed.

**Fix.** It is made with the old file's permissions, so it is never more open, even while it is written.

**Test.** `TestReplaceFile_KeepsItsPermissions`.
