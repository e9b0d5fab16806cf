# An opening that was killed brought a failed save back

**How it showed.** An import had failed on a dying disk. The next opening was killed, and the one after it showed the import. Found by a tester of the fixes to the store, with an injected kill.

**Cause.** The opening removed the note of the failed save, and only then erased that save.

**Fix.** It erases first, and removes the note once it has succeeded.

**Test.** `TestAnOpeningThatIsKilledDoesNotBringAFailedSaveBack` in `internal/chunk`.

**Cost.** None.
