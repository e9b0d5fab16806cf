# A mistyped field matched nothing

**How it showed.** `--where indivdualCount=1` gave no records and exit 0. Only the command line warned; HTTP, the page and the Go API said nothing.

**Cause.** Only a field in the wrong case was taken for a slip.

**Fix.** A field that is one wrong, missing, extra or swapped letter from a common term of nine letters or more is refused in the same place, unless it is in quotes. A difference in the last letter doesn't count, as `eventDate2` may well be a column.

**Test.** `TestAMistypedStandardFieldIsRefused` in `internal/index`. `revert.txtar` wanted the warning, and now wants the refusal, and the warning for the name in quotes.

**Cost.** A data set's own column with such a name needs quotes.

## What is no bug
- Any other field that no selected record has. A record that lacks a filtered field doesn't match, so the empty answer is the right one, and refusing it would fail a script whenever an area happens to lack a column.
- `--from T --to T`. It is the empty interval that the filters' definition makes it. The command line says so on stderr.

## Attempts to break it
No column of the real samples was refused, nor any of some thirty further terms of Darwin Core, GBIF and OBIS. `scientific_name` and `event_date` were, although an import keeps such columns as they are.
A name with `_`, `-`, `.` or a space is no longer taken for a slip (the same test).
