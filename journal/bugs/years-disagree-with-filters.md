# Years disagreed with filters

Covers `years-disagree-with-filters`.

**How it showed.** `checklist --by-year` put `2020-12-31T23:30:00-05:00` in 2020, and filters in 2021. `eventDate>=2025` matched `20200304`.

**Cause.** The checklist took the first four characters. `--where` tried numbers before dates, and a year is both.

**Fix.** The checklist takes the year of the parsed instant. In the standard's date fields, a condition whose value is a date orders only dates.

**Test.** `TestYearsAgreeWithFilters` in `internal/dwc`.

**Cost.** None. No key or selector changes.
