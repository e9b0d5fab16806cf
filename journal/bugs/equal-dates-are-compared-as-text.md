# `=` and `!=` compared dates as text

**Found by** the tester of clients.

**How it showed.** Of three spellings of one instant, `=` found one and `!=` two, while `<=` and `>=` both found all.

**Cause.** `condition.equals` never looked at the date.

**Fix.** It compares first instants. Doing so wherever a value parses as a date would have matched too much: `catalogNumber=2020` would find `2020-001`, and `2020-03-04/1` the next haul. So outside the standard's fields of dates, both sides must be a whole date, perhaps with a time, and the field no id.

Tried beside it: `n!=` and `n!=5,6` spared no record, and are now refused. That check is apart from `Compile`, or a boat that keeps such a filter could no longer sync.

**Test.** `TestWhere_equalDates`, `TestCondition_equality` and `TestCheckSlips`.
