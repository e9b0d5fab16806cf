# `--taxon` depended on case and authorship

Covers `taxon-depends-on-case-and-authorship`.

**How it showed.** `solea solea linnaeus`, `solea quensel 1806` and `Gadus Linnaeus` found little or nothing.

**Cause.** The start of the authorship was guessed from capitals.

**Fix.** An initial, a word before a second author, a word before a year, and some forty well-known authors are authorship in any case. No rule can read
any other bare surname: `Solea Quensel` has the same form as `Gadus Morhua`, and Latin endings don't tell them apart (*Gadus ogac*, Linnaeus). At first that only got a warning.

Now the records decide, before the answer begins (`SettleTaxa`). The word is an epithet if a selected record has it as one, and else an author if a record has it as one. If neither, the word has a capital, and
the two readings differ, the search is bad input. Dropping the word would answer a search for an unrecorded species with its whole genus. A capitalised genus with
the rest in lower case says by itself that it is a species, and is not looked into.

**Test.** `TestAuthorshipIsLeftOutInAnyCase` and `TestTheRecordsShowWhetherAWordIsAnAuthor` in `internal/index`; `authors.txtar` in `cmd/tidewater`.

**Cost.** `gadus morhua 1758`, in lower case and with a year but no author, now means the genus, as it did in capitals. A name of several words in another than the usual case
has the selection read up to its first record, or twice if there is none. `Gadus Ogac` is refused, and no longer empty, where there are only other cod; `Gadus ogac` and `gadus ogac` are empty.

## Authors in one case
`solea quensel` found nothing where no record named Quensel. Endings can't say which a word is, but they can say when to refuse. Of the 708 epithets in the sample data, all but three
(*thazard*, *coelebs*, *chamasolen*) end as Latin or Greek words do. So a doubtful word with another ending is now refused, as one with a capital is. A few common epithets, such as *ogac* and *mykiss*, are listed as such.
A record's `scientificNameAuthorship` now counts too, as most data sets keep their authors there. And `EVANSULA SPEC.1` was read as a genus and an author: `spec.` is now a placeholder.

**Tests.** `TestAWordThatDoesNotEndLikeAnEpithetIsNotTakenForOne`, which has the check that the known bug's test had; `TestAnAuthorMayBeInAFieldOfItsOwn`; `TestSpecIsAPlaceholderInAnyCase`.
**Cost.** `fringilla coelebs`, in one case, is refused where the search has only other finches. The error says to write `Fringilla coelebs`, which is never refused.

## Closed by refusing
Every word in doubt is now refused if the records don't tell and the two readings give different answers. The list of Latin endings is gone. What decided it: a refusal
costs one retry with the spelling that the error gives, while the guess cost a short answer with exit 0, and nobody can see that one. A record that has the word in the
usual case, such as `Raja clavata, 1758`, now counts as showing an epithet.

Tests that pinned the guess were changed to expect the refusal: `TestTheRecordsShowWhetherAWordIsAnAuthor`, `TestAnAuthorMayBeInAFieldOfItsOwn` and `authors.txtar`.
`TestTaxonInOneCase` replaces the known bug's test, `TestAWordThatDoesNotEndLikeAnEpithetIsNotTakenForOne`, and the test of a warning that nothing needs any more.

## Why it had stayed open
All in one case, an author that ends like an epithet, and whom no selected record of that taxon names, is taken for a species. Where the only record is *Gadus morhua*, `gadus artedi` must find it, and `gadus callarias` must be an empty answer.
They differ only in a word that neither the records nor the program knows. A list of all authors would not do either, as some words are both (Cuvier, Risso). Refusing every such word was tried, and fails the common search for a species in an area that has only its relatives.
`TestKnownBugAnAuthorInOneCaseThatNoRecordNamesIsTakenForAName` shows it, now with Artedi in place of Quensel.

No reading can be right for all such words. *Coregonus artedi* is the cisco, and Artedi also wrote of the genus *Coregonus*. Beside one record of *Coregonus albula*, `coregonus artedi` must find nothing
for one user, and that record for another, and case must not matter. Only a refusal is wrong for neither. That was tried again, for every word in doubt. The known bug's test then passed,
but `solea aegyptiaca`, `auxis thazard` and `arnoglossus grohmanni minor` exited 2 where they are empty, which failed three tests in `internal/index`, and `authors.txtar`.
A search in lower case for a species that an area lacks is far more common than one with a bare author, and is promised to work, so it was taken out.

## Attempts to break it
The list of authors made *Galeocerdo cuvier* and *Electrona risso* match their whole genera. After a genus those two words are now epithets, so `Sebastes Cuvier` needs its year.
Test: `TestAnEpithetThatIsAnAuthorsNameStays`. The list has not been held against a register of names.

The page lost its advice for a misspelt species, as its try of that name as a group was now refused; `web/test/season.test.js` showed that. It passes over such a try, and a zoomed map that is refused keeps the coarser cells.

`Zostera marina` missed all 3,659 records of the Hakai sample, which has `Zostera subg. Zostera marina`. A subgenus is now left out in that form too (`TestABotanistsSubgenusIsLeftOut`).

`Raja Clavata` was refused beside a record of `Raja Clavata (Linnaeus, 1758)`. A word that a bracketed or well-known author follows is now an epithet (`TestACapitalisedWordBeforeAnAuthorIsAnEpithet`).

`pending` went by the pending records alone, and so left out or refused what `query` listed. It now goes by the settled ones too, as far as they are aboard (`authors.txtar`). `--scan`, `checklist` and `keep` agreed with `query`,
and a kept taxon that had become doubtful stopped neither `sync`, `status` nor `release`.

The warning for `solea solea quensel` had gone, although that case is still open. It is back where nothing matches (`TestAThirdWordInOneCaseIsExplainedIfNothingMatches`).

Each of the sample data's 1,169 names was asked for as it is, in lower case, in capitals, in title case and with an author and year. All five agreed, except for `spec.`, above.

The list of endings was tried with 23 names of viruses, hybrids, strains, clades and unidentified animals. None that a record had was refused. Those in lower case that only shared a first word with a record,
such as `unidentified fish` beside `unidentified crab`, or `podophthalmus vigil`, are refused where they were empty; with a first capital they are not.
