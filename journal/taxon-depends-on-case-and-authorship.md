# `--taxon` depended on case and authorship

Covers `taxon-depends-on-case-and-authorship`.

**How it showed.** `solea solea linnaeus`, `solea quensel 1806` and `Gadus Linnaeus` found little or nothing.

**Cause.** The start of the authorship was guessed from capitals.

**Fix.** An initial, a word before a second author, a word before a year, and some forty well-known authors are authorship in any case. **Still open:** any
other bare surname. `Solea Quensel` has the same form as `Gadus Morhua`, and `solea solea quensel` as a subspecies, so no rule can read both rightly. Latin
endings don't tell them apart (*Gadus ogac*, Linnaeus). Dropping the word when nothing matches would answer a search for an unrecorded species with its whole
genus. The command line says on stderr how it read such a name; the API and the page do not.

**Test.** `TestAuthorshipIsLeftOutInAnyCase` and `TestADoubtfulTaxonIsExplained` in `internal/index`.
`TestKnownBugALittleKnownAuthorWithoutAYearIsTakenForAName` shows what is open.

**Cost.** `gadus morhua 1758`, in lower case and with a year but no author, now means the genus, as it did in capitals.

## Attempts to break it
The list of authors made *Galeocerdo cuvier* and *Electrona risso* match their whole genera. After a genus those two words are now epithets, so `Sebastes Cuvier` needs its year.
Test: `TestAnEpithetThatIsAnAuthorsNameStays`. The list has not been held against a register of names.
