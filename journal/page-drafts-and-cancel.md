# The page keeps drafts, follows the head, and says what became of an import

A trial of the page as a crew uses it found seven ways in which it lost work or misled. Each has tests in a real browser, in `web/test`.
Against the build from before, 49 of the first 51 such tests failed. The two that passed guard what already worked: Enter in an import's option, and a long history.

## A draft is a value, apart from the form
The editor kept the user's changes only in its inputs, and the record only as it was first read. So any redraw lost the changes, and nothing could bring in newer values.
`draft.js` holds the last reading and the changes to it, and knows nothing of the page. Three things follow from that.

- **It can be stored.** `localStorage` has one key for each record. `sessionStorage` would not outlive a closed tab or a flat battery, and a question on unloading alone
  would not either. That question is asked only if the browser has no room. The price is that a second tab opens on the same draft.
- **It can be moved to a newer reading.** That happens whenever the head moves, when Edit is pressed, and before and after each question of a save. Untouched fields follow.
  A touched field that has got another value is asked about, and so is a value in conflict that the record doesn't show.
- **A save names the root of its last reading.** What comes in the moment between those two is a conflict, and is not lost. To commit on the head would overwrite it unseen.

To read the record again only after the page's own resolve, sync and undo was the first idea. It misses automatic syncs and the command line, and the head's root covers them all.
At sea, a pending import may hide values that are ashore. The page can't know of those, so it can't ask.

## Cancel needs the peer's word
To abort the request stops the import, as its context ends, but the commit may have been saved just before. The page then doesn't know which happened.

| Option | Why not |
|---|---|
| Search the log for the import's message | The import may still be running, and two files may have one name |
| An id that the page makes up | The peer can't tell an import that it never got from one that it saved before a restart |
| A ticket that the peer gives | Chosen. It costs one request on loopback, and 256 tickets in memory |

An unknown ticket means a restart, and the page then says that it can't tell. The browser keeps the ticket until it knows the outcome, so the next page can report on a tab that was closed.
That page only waits and doesn't cancel, as the import may be another tab's. A cancelled import of 600,000 rows left none.

Notices were drawn under open dialogs. As popovers they were drawn over them, but could not be clicked away, and covered Cancel: all outside a modal dialog is inert. So a notice moves into the open dialog.

## Lists
| List | A page costs |
|---|---|
| Sorted records | One reading of the search, as the first did. The cursor is the last record's id, so ties go by id. Before, the limit doubled, and stopped at 10,000 |
| Conflicts, flaws, pending records | One reading of the list, which its count takes anyway. `id_from` would not do for pending records: any filter leaves out deleted ones |
| Commits | Nothing, or a reading of twice as many as before. The order is topological, so a cursor would need a number for each writer that was listed |
| Records that an undo left alone | Nothing, for the first 1,000. The rest are only counted, as a revert has no dry run to ask again |

The last of these is a list that still ends. It says so.

## A position is one choice
Fields merge one by one, so two moves could show, or be resolved to, one boat's latitude with the other's longitude.

- **To merge the two as one field** would change the bytes of roots.
- **To have every commit add the missing coordinate** would break the rule that scripts rely on, that edits of different fields don't conflict, and would make such patches larger.
- **Chosen:** what people use writes both, namely the page and `patch`. `resolve` always writes both, and one side's coordinate brings its other.

That other coordinate is in the record's state if one commit wrote both. If not, it is read at that commit's root. Sides are told apart by origin as well as by dot, as a revert brings both back under one dot.
If that root is out of reach, a value that no rival wrote is taken; otherwise the side can't be chosen, and both numbers must be given.

### Two commits of one coordinate each
`TestKnownBugCommitsOfOneCoordinateEachAreMixed`

A record is at 50, 0. On one parent, a script commits the latitude 51 alone, and another the longitude 1. They merge to 51, 1 without a conflict, as any two fields do.

**No rule can show the right position.** These two runs have the same commits, byte for byte:

| Run | Needs |
|---|---|
| 1. Each script mends a typing error in its own coordinate | 51, 1 |
| 2. The scripts report the places 51, 0 and 50, 1, and leave out what they didn't change | One of those, and never 51, 1 |

A root depends only on its commits, so both runs show the same. The interface decides for run 1: each top-level field merges as a unit, and a patch writes only the fields that it names.
So each coordinate has one new value and no rival. To add the other coordinate to such a patch, or to refuse it, would break that meaning, on which `update` and `import --update` rest too.

**Listing it would change the merge rule.** The record could show 51, 1 and be listed under a reserved name, with the two positions as its values. Run 1 would pay one needless `resolve`, and run 2 would be noticed.
For that reason this was first filed as a bug. But a record's state doesn't say whether the writers of its two coordinates had seen each other, so a new patch of one coordinate would have to mark the values of the other.
And the manual of `5e6d719c` promises a conflict only where "some field's values differ", or for a delete against an edit. A script that mends one coordinate while another mends the other follows that manual, and would begin to fail.

So it is filed as a limit of merging by field, and its test is unchanged. That is a judgement of what the interface promises, and no fix. The safest default is built: the page, `patch` and `resolve` write both coordinates,
so their moves do conflict. Only `commit`, which writes exactly the lines that it is given, can set one alone.

## Tests that changed
- "consent is for the file that was asked about" pressed Cancel and expected the import to go on. It chooses the second file without Cancel, and "before consent is asked for asks nothing" covers Cancel.
- "a new record is saved, even if another is opened meanwhile" saved a record with no position, which asks. It gives one.
