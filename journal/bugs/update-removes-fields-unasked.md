# An update removed other members' fields without asking

**Found by** the testing of edits, as a lead.

**How it showed.** `/api/update` with `ask` unset a field in any number of records. Also, `update … sex==f` wrote `=f`.

**Cause.** Only puts and deletes were counted. And the check for a condition without its `--where` looked only before the first sign.

**Fix.** A patch counts if it unsets a field that shows. `update` refuses a value that starts with `=`, unless it is in double quotes.

**Test.** `TestUpdate_AsksBeforeRemovingOthersFields`, and `corrections.txtar`.
