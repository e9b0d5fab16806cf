# `--taxon` depended on case and authorship

Covers `taxon-depends-on-case-and-authorship`.

**How it showed.** `solea solea linnaeus`, `solea quensel 1806` and `Gadus Linnaeus` found little or nothing.

**Cause.** The start of the authorship was guessed from capitals.

**Fix.** An initial, a word before a second author, a word before a year, and some forty well-known authors are authorship in any case. No rule can read
any other bare surname: `Solea Quensel` has the same form as `Gadus Morhua`, and Latin endings don't tell them apart (*Gadus ogac*, Linnaeus). At first that only got a warning.

Now the records decide, before the answer begins (`SettleTaxa`). The word is an epithet if a selected record has it as one, and else an author if a record has it as one. If neither, and
the two readings differ, the search is bad input. Dropping the word would answer a search for an unrecorded species with its whole genus. A capitalised genus with
the rest in lower case says by itself that it is a species, and is not looked into.

**Test.** `TestAuthorshipIsLeftOutInAnyCase` and `TestTheRecordsShowWhetherAWordIsAnAuthor` in `internal/index`; `authors.txtar` in `cmd/tidewater`.

**Cost.** `gadus morhua 1758`, in lower case and with a year but no author, now means the genus, as it did in capitals. A name of several words in another than the usual case
has the selection read up to its first record, or twice if there is none. `gadus ogac` is refused, and no longer empty, where there are only other cod; `Gadus ogac` is empty.

## Attempts to break it
The list of authors made *Galeocerdo cuvier* and *Electrona risso* match their whole genera. After a genus those two words are now epithets, so `Sebastes Cuvier` needs its year.
Test: `TestAnEpithetThatIsAnAuthorsNameStays`. The list has not been held against a register of names.

`Zostera marina` missed all 3,659 records of the Hakai sample, which has `Zostera subg. Zostera marina`. A subgenus is now left out in that form too (`TestABotanistsSubgenusIsLeftOut`).
