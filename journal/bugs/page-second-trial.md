# A second trial of the page: tabs, lost answers and other atlases

Someone who had not written [the page's drafts](../page-drafts-and-cancel.md) used the page in Chromium, against real peers, and read the stored records after each step.

## What was found
| Steps | What happened | The rule that fixes it | Test in `web/test` |
|---|---|---|---|
| Open a second tab on a draft, type on in the first, and close the first before the second | The idle tab stored its older copy over the newer typing | Only typing stores a draft, and other tabs follow what is stored | `tabs` |
| Serve another atlas at the same address | The draft opened there, as a correction of that atlas's record with the same id | Drafts are stored by atlas, and a page reloads when the atlas changes | `tabs` |
| Save a new record in another tab, or lose the answer to its save | The draft stayed a new record, whose id was taken by then | A new record that may have been saved is looked for, and then goes on as a correction | `tabs` |
| Reload one of two tabs with different drafts | It could open the other's, and nothing told of its own | A tab opens its own first, and says how many there are | `tabs` |
| Restart the peer with a record open | "Not answering" stayed until the head moved, as did "Conflicts unknown" | After any request without an answer, the next status reads both again | `tabs` |
| Two boats move one record | The badge said "2 conflicts" of one choice | `/api/conflicts?choices=true` lists and counts a position once | `conflicts` |
| A third deletes it | To choose a position gave "resolve _deleted first" | The record's other choices wait, and say why | `conflicts` |
| Import another data set's ids | The advice named `--id-prefix` and `--replace` | Any flag that the form has is given its label, and any other is called the command line's | `spellings` |
| Search or keep `170,0,190,10` from the address or a command | The map drew the area to 170°W, though it stops at 180° | The page reads a box as the peer does | `map`, `parts` |
| Draw an area within a pixel of the whole globe | Its edges were rounded to one longitude | Round first, then wrap | `parts` |
| Save a checklist with the name `=1+1` | The cell was a formula to a spreadsheet | Such a cell starts with `'` | `map` |

## Why so
**Tabs share a draft.** A lock for each draft would be simpler, but browsers give Web Locks only to secure contexts, and a tablet on the boat's network has plain HTTP.
If one tab cancels or saves, the others read the record, and store again whatever they still have unsaved. So Cancel in a tab that merely opened on a draft loses nothing.

**A new record is looked for only if it may have been saved.** At sea, to read an id that is not aboard takes the whole timeout, which every save would otherwise wait for.

**Positions are counted by the peer.** The badge reads one line of the list, so the page can't count pairs, and a pair could lie on two pages.

**Undo at sea of a correction to an added record writes the earlier values back.** The peer leaves that revert for port, as the edit may have replaced a hidden value.
The first version did this for imported rows too. With an id that was taken ashore, the page then said that a delete was undone, while the other member's record stayed deleted,
and Undo in port left it alone, as it had been written since. So it is done only for ids that the page drew at random, and only if the record is as that edit left it.

## What held
- Cancel at five moments of an import of 150,000 rows left none. One that came too late, beside another tab's import, said so, and the other import was whole.
- A peer that was killed in an import had none of its rows, and the same button then imported all.
- A sync between a save's last reading and its commit gave a conflict of position, and no mixed one. A draft that outlived its record asked, and brought it back.
- Positions of three boats, of two imports, of a correction against an edit, and against none, were each one choice, and the stored record was the chosen one. So were both new kinds of conflict.
- Undo at sea of an add, an import, an edit and a delete, each twice and again in port, undid each once.
- Sorted records and commits went on past their first page with none twice or missing, while the head moved.
- Areas drawn across the antimeridian or round the globe were sent within ±180°. Markup in ids, names, fields and values stayed text.

## What remains
- At sea, a second Undo of an add or an import that is already undone is refused with the advice to revert it in port. It changes nothing, and in port it says that nothing was left.
  This was mended later: `Snapshot.Withdrawn` finds in the pending edits that the import is cancelled, so the revert has nothing to undo, and lists the record only if it is back.
  `TestRevertAtSea/twice` expected the refusal, and expects that answer. Once the first undo has settled, a boat without the record can't know whether another member has redone the import, so its refusal says "unless it was undone before".
- For up to two seconds after another atlas takes an address, an open page has not noticed, and a save goes to that atlas.
  That is [fixed](../short-answers.md#the-pages-atlas).

## A race in one of these tests
"…is found saved after a reload" failed once in `make test`. It let the held status through just before the reload, so the old page could find the record saved by itself and rightly leave no draft.
A pause at that point made it fail at once. Now only the new page gets a status. The page and the assertions are unchanged.
