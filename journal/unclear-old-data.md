# What earlier builds left unclear

Eight known losses and wrong answers came of something that an earlier build didn't store. Each had a guess that was right
for most data. The rule now: a command that would act on such data refuses, and names the way out.

We meant to have the migration mark all of it, and then to delete the guesses. That works only for what lies in one folder.
Most of the doubt is in commits, which never change and which reach a folder long after its upgrade. There the commit is its own mark.

| Case | The mark | What refuses | The way out |
|---|---|---|---|
| [A rescue that may have carried commits](bugs/earlier-rescue-is-undone-with-carried-commits.md) | Its first message. A rescue of an old file of several authors now writes the same, where it claimed that nothing was carried | `revert`, if it copied several writers | One by one, or `--anyway`. The lookup of originals that have arrived is gone |
| [An area without its margin](bugs/upgraded-polygon-gives-a-part.md) | The kept area | Any search that reads the margin, at sea | A sync, or `_margin=none`. The scan for other datums is gone |
| [A station's backup from before folder 8](bugs/pre-upgrade-backup-restored-unnoticed.md) | The migration notes a stamp that matches no file | It doesn't vote, unless its machine has stayed up | Catching up, or `repair --accept-loss` |
| [A backup from before folder 4](bugs/old-backup-misses-an-edited-import.md) | The old log's writer has no mark | An import that would leave the row out unchecked | One import in port, which notes the row as seen |

**Costs.** An old rescue of one boat's imports and edits has two writers, and needs `--anyway` though nothing was carried.
A polygon in an area without its margin is refused although most atlases have only WGS 84; that had been
[tried and turned down](bugs/upgraded-polygon-gives-a-part.md#what-no-rule-can-tell), but the other choice is a short answer with exit 0.
A fleet that comes from folder 7 and reboots most witnesses meanwhile needs `repair --accept-loss`.

**A wrong first try.** Boats got that mark too, so that the directory's extended attribute could go. `TestGoldenImports/rows_at_sea` failed: a boat that is
upgraded at sea could no longer import its logbook again. So boats still go by the attribute. Without it they are as [one restored from an image](bugs/restored-folder-skips-rows.md).

## The other four
**[A revert of an untied copy](bugs/old-revert-of-a-copy.md) can't exist.** The account assumed that builds before `8e1bb49f` made copies without tying their writers.
They made none: in no commit that lacks `8e1bb49f` does any code but the decoder set a header's `Original`, and that commit has `nonceFor` with today's tie.
Its only untied copies are a member's own, whose reverts have the member's mark. The test made up such a commit by hand.

**[Events above an old record's parent](bugs/event-misses-older-imports.md#what-no-rule-can-tell) stay a limit.** The proof holds: two tables give the same commit.
A refusal would have no way out, as importing a survey of two levels again writes nothing that could clear the mark. And only a pass over the
whole atlas could set it, which a boat's migration can't make.

**[A later classification with no edition](bugs/later-classification-of-old-build-is-ignored.md) still loses, and has no proof.** It can be seen: an entry has a value with
no edition, later than the edition that is shown. A refusal wherever such an entry is read was built, and taken out. The stations place names by one code for
a search and for the refresh of a kept taxon, so it failed the `sync` of a boat that had nothing to do with either import. To refuse only searches, the
doubt must travel in every answer and be stored with every finding. It would still miss a name that the old import only dropped.

**[A broken link after an old import's hand-over](bugs/upgraded-no-wait-undoes-removal.md) still delays a conflict** until that boat's next sync. The migration has marked those
commits already. They settle once they are handed over, by a rule that can't change, and a put may settle in the same epoch, so no check beforehand is whole.
To refuse the hand-over would strand saved commits. This is no proof that nothing would do: stations could make the check, at a cost to every epoch.

## What stays outside `migrate`, and why
| Code | Why |
|---|---|
| `importer/{contest,removals,unchecked}` | They give the old pending commits of folder 5 their conflicts. The command to refuse would be `sync` |
| `importer/{oldids,formerids}` | They are refusals already, about other members' records, or keep made ids |
| `importer/{oldlog,oldrows,oldreverts}` | The log is the only trace of those imports. With one mark in its place, every such row would be refused or written again, in conflict with its corrections |
| `rescue/sides` | Today's `pending` prints such lines, and an old file may be all that is left of a boat |
| The `_was` readings | Each new way of reading a file uses them to tell a mended row from a changed one |

## The limits of tags and `fresh`, read again
| Limit | Its proof |
|---|---|
| A founder, or an earlier fleet, goes back whole | [Sound](limits-of-freshness.md#whole-machines-that-go-back), given that a reboot needs no operator |
| All holders of a root go back | [Sound](limits-of-freshness.md#a-root-whose-holders-all-go-back-block-by-block), given the same of a power cut |
| A witness is resumed with its memory | [Sound](bugs/witness-from-a-snapshot-says-fresh.md) for five or fewer, given that `fresh` outlasts a minority |
| A tag lapses for a copy that has never called | [It proves](limits-of-recovery.md#a-tag-lapses-for-a-copy-that-has-never-called) that the stations must collect the root, and not that it is lost. Commits are never collected, so a copy that has the root's log could have it made again |
| A disk image removes its original's tag | **[Not whole](bugs/disk-image-removes-a-tag.md).** It reduces to the last only while the original has not called since the image was taken. One that has called, but not rebooted, could have drawn new ids. Nothing is proved for a machine without `/dev/shm`, or for over 1,024 tags |

## Tests that changed
| Test | Now |
|---|---|
| `TestRescue_ByAnEarlierBuildIsUndoneWithoutCommitsThatHaveArrived`, and the known bug's | `TestRescue_ThatDoesNotTellOfCarriedCommitsIsUndoneOnlyAnyway` has both cases, and a third. The current member must keep its records, as before |
| `TestAreaKeptWithoutMargin/all_on_WGS_84`, the like case of `TestAreaKeptWithoutMargin_isAboardOnlyIfItsQueryWorks` | They demanded the answer that is now refused. The known bug's atlas, which a boat can't tell from theirs, takes the first's place |
| Two cases of `TestOldLogInPort` | The first import notes its unchanged rows as seen. They check the same counts and records, and that the next import writes nothing |
| The known bug's test of the untied copy | Deleted, as no build could write its commit |
