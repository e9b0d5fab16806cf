# Ten wrong answers of the page

Each was found by using the page in Chromium as a new user would. The tests named are in `web/test`, and were seen to
fail on the build before.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `depth > 3` on Hakai's eelgrass offered a link that found 0 records, of 2,865 | The link named the minimum, and those records have only a maximum | The condition `_depth>3` reads whichever depths a record has, as `--min-depth` does. The form has depths | `depths` |
| Sorting them by depth did nothing | The same | `sort=_depth` | `depths` |
| A report stayed open after Back, and saved the other search | Nothing tied a dialog to its search | Back stops the search's reads, and closes its dialogs | `dialogs` |
| At sea, a conflict in a record that was added there was not listed | The list skipped a pending row whose record is out of reach | It lists the conflicts among the row's own edits, and is still partial | `previews` |
| `Date` in Correct all made a new field | Only the form's labels were known, and only in their case | One reader of names for corrections, the form and conditions. A field that the record has, or one in quotes, is as spelled | `previews` |
| "This has been done", of a delete whose records had been renamed | Nothing left to change was taken for done | It says that the records have changed, also if only some have | `previews` |
| An import that was undone at sea previewed as "30 changed" | The undone rows still counted as a record | The merge rule's change, by which a row only hides | `undone` |
| A second Escape, or Cancel during a Save, closed as if cancelled | A browser lets a page refuse one Escape in a row | The dialog opens again, and Cancel is disabled once a save is sent | `dialogs` |
| A box drawn to 180°E lacked the records at -180 | A box compares numbers | Such a box crosses the antimeridian by nothing: `170,S,-180,N` | `map` |
| "No station is in reach" on a slow link | The page's own timeouts, of 2 and 5 s | With a link it names none. A read starts again, as at sea, if the link is lost | `slowlink` |

## Wrong guesses
- The link first offered `min_depth=3`. That includes its end, and found 2,953 records. Hence the condition.
- Once the conflict at sea was listed, to choose a value waited for the record under the row, and failed. An edit of such a row
  stays within it, so `resolve` now goes by the row's values. `TestConflictsOfAPendingImport` shows that an unseen value stays.
- To compare counts is not enough for a delete. One record may have taken another's place, and one that was only corrected would
  stay, in conflict, while the page said "deleted". So a delete also asks for the search's differences since its preview.
  An update does not: a race with another edit is an ordinary conflict.
- A longer timeout would only have moved the slow link's fault. The price of none is that a search whose custodians are down
  waits as long as a command does. It says after 5 s that it is slow. At 128 kbit/s and 800 ms, a new boat opened on the
  16,846 records of the North Sea Benthos Survey in 16 s.

## Tests that changed
- `season`: a save can no longer be cancelled once it is sent, so its failure is looked for in the form. Two requests that
  it holds were known by their timeouts.
- `unshown`: the refusal of a correction that another tab has made has the new words. It still counts the commits.
- `searches`: the heading that is offered as a field is Latitude. Depth has its own tests. A reset at sea now has its
  station stopped too, as a failure with a station in reach is called a slow link.
