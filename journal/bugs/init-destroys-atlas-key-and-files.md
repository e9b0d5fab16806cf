# `init` replaced a key, and deleted a user's files

Covers `init-destroys-atlas-key-and-files`.

**How it showed.** In a folder without `identity`, `init` overwrote `atlas.key`. Any command deleted a folder named `scratch`.

**Cause.** Only `identity` was looked for. The sorter removed its whole folder. A join that failed also removed every file that had appeared meanwhile.

**Fix.** `init` exits 2 if the folder has `atlas.key`, `roster`, `store` or `scratch`. `join` does so for a `store` or `scratch` that no peer made.
Saving an identity never replaces another key. The sorter, and a join that fails, remove only files of their own.

**Test.** `TestAPeerDestroysNoFileThatItDidNotMake`.

**Cost.** After a crash in the middle of `init`, its `atlas.key` must be moved away by hand.
