# A corrected `Co` deletes the `CO` of its record

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** `import --update --measurements` of a row of type `Co` deleted the record's `CO`, with exit 0. A sum of
`measurement:Co` added both.

**Cause.** [An earlier fix](measurement-type-in-another-case-is-left-out.md) compared all types without their case.

**Fix.** Case counts in a symbol: a word of one or two letters, or of three with mixed capitals, such as `mPa`. A few words
such as `at` and `pH` are none. An update replaces the rows of another spelling only if the record has the type in just that
one. To let an exact spelling win within each record would still have added the `CO` of a record that has no `Co`.

**Cost, and what is left.** `TL` and `tl` are two types, as they were before that fix.

**Test.** `TestUpdateReplacesOnlyItsOwnType` and `TestASymbolInATypeKeepsItsCase`.
