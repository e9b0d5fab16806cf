# An occurrence that repeated its event's date and position lost the event's details

**Found by** the tester of files.

**How it showed.** The event's time, uncertainty and footprint were in no record.

**Cause.** `inherit` closed a group as soon as the row had one of its fields, and compared no values.

**Fix.** A group stays open if the row repeats the event's value, or the event has none. See [Whole places, and owners](../whole-places-and-owners.md).

**Test.** `TestInherit`.
