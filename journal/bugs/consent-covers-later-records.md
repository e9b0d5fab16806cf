# A yes to 12 records deleted 512

**Found by** the tests of the clients.

**How it showed.** Matching commits arrived while `delete FILTERS` asked. They were deleted too, with no conflict.

**Cause.** After a yes the command ran again, on the new head.

**Fix.** The refusal names the root that it counted, over the socket and HTTP too, and the write goes on that root. An import and a revert can only be made on the head.
They are counted again, and ask again if the count has changed, which costs one more reading of the file. `import --replace` still replaces an edit that has come meanwhile
to a record that was counted: it is asked to make those records as given, whatever they hold.

**Test.** `TestConsentCoversOnlyWhatWasCounted`.
