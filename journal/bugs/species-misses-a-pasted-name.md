# `--species` missed a name with an invisible character or a thin space

**Found by** the known list.

**Cause.** An index has a name's bytes, and a search selected only the keys of its plain and no-break spellings.

**Fix.** A species also selects every key in which an odd character follows any start of its name.

**Cost.** Protocol 14. A search may fetch another species of the genus that has such a character, which is open.

**Test.** `TestSpecies_findsANameWithOddCharactersAnywhere`.
