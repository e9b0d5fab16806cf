# A sum added centimetres to millimetres

**Found by** the test of the clients.

**How it showed.** In records with fields of their own named `measurement:length` and `measurementUnit:length`, 60 cm and 120 mm came
to 180.

**Cause.** Sums had a list of the fields whose unit is in another, without these. Conditions asked `UnitOf`.

**Fix.** Both ask `UnitOf`. It costs nothing.

**Test.** `TestASumGoesByTheUnitInAColumnOfItsOwn`.
