# A damaged archive was imported

Covers `damaged-archive-imports`.

**How it showed.** An `eml.xml` that could not be parsed lost the licence and changed made ids, in silence. A flipped bit in `meta.xml` or a workbook's styles
gave wrong values.

**Cause.** `readMetadata` dropped its error. `readXML` stopped before the end of the file, where the checksum is checked. And no checksum covers a zip's names,
so a damaged one made an optional file seem absent.

**Fix.** Each XML file is read to its end first. Each name in the zip's directory must be that in the file's own header. An `eml.xml` that can't be read is
refused, unless `--dataset` and `--licence` replace it. Entities such as `&nbsp;` are still not read: that would change the ids that earlier imports made of
such a file, and double its records.

**Test.** `TestADamagedZipIsReadRightOrRefused`, which flips a bit in every byte and cuts at every byte, and `TestAnArchiveWhoseMetadataCannotBeReadIsRefused`
in `internal/dwc`.

**Cost.** An archive with a malformed `eml.xml` needs two flags.

## Attempts to break it
A real archive was packed again in eight ways (Zip64, streamed, in a folder, by Info-ZIP, with metadata in UTF-16, and so on), and each imported as at `d609c87`.
Of 24 copies with one flipped bit, 21 were refused, and 3 imported, all with the same records and credits.
