# A respelt export's dates stayed text

**Found by** the tests of files.

**How it showed.** A program had respelt an export's dates as `3/4/2021` or `03/14/21`, and kept its commas and LF line ends. They were imported as text, which no search by time finds.

**Cause.** An export of records that really have such dates had the same bytes, and must not be refused. Only Excel's line ends told them apart.

**Fix.** An export puts quotes around an `eventDate` that is not ISO 8601, and none around its heading. Programs quote both or neither, and the dates are then refused if they are in doubt. An earlier build's export whose dates are all in doubt needs `--date-format none`. The case `an export in doubt` of `TestRespellDates` has gained those quotes, and its old input is refused beside it.

**Test.** `TestRespellDates`, `TestRespellDates_ofAnUntouchedExport`.
