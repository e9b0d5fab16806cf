# An import of a folder followed links out of it

**Found by** the tests of disks and files, as a lead.

**How it showed.** A stranger's unpacked archive could link its table to any file of the user's, and so publish that.

**Cause.** `os.DirFS` follows any link.

**Fix.** The folder is opened as an `os.Root`. A table that is a link out of it, or an absolute link, is refused, and can be imported by its own name.

**Test.** `TestFolder_followsNoLinkOutOfIt`.
