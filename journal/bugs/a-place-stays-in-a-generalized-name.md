# A generalized `scientificName` keeps a place that looks Latin

**Found by** the trial of the fixes to publishing.

**How it showed.** `Dipturus batis iona`, `Dipturus Iona`, `Dipturus (Iona) batis` and `Dipturus batis Iona, 2019` were
published as they were written.

**Cause.** A word stayed if it had the ending of an epithet, and an authorship if it had the form of one. No form tells those
from a place.

**Fix.** Only a genus and one epithet in small letters stay by their position, as does such a word after a mark of rank or a
hybrid's sign. Any other word must be in a classification or a rule, repeat one of the name, or be in a field that is
published anyway. If a classification has species of the genus, the epithet must be one of them. An authorship must be the
record's `scientificNameAuthorship`, or a well-known author of before 2000. The next publication reads every record.

**Cost, and what is left.** An unlisted subspecies with no mark of rank is published as its species, and a species that the
classification lacks as its genus. With no classification, `Dipturus iona` has the form of any species, and stays.

**Test.** `TestAGeneralizedNameKeepsNoWordThatNothingVouchesFor`. `TestAGeneralizedRecordKeepsOnlyPlainValues` had expected a
bare third word to stay, and now gives it a mark of rank.
