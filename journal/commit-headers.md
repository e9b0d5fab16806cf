# A commit says what it is

**The problem.** Import, revert and repair each needed facts that a commit didn't hold, and guessed them. A large import was known by its commits having one time and message, and by all
but the last being full. A revert was known by twelve digits in its message. A repair's copies were tied to their originals by metadata that stayed on one disk. Eleven known issues had that one cause.

**What a header has.** The kind, how many commits of the command come before and after this one, an import's table, a revert's target and a copy's original. It is hashed and signed.
[format.md](../docs/format.md) has the bytes.

## Options

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| Where it goes | Lines in the message, as credits are | A field. The merge rule depends on it, and any member can type any message |
| Its cost | One byte a commit: about 2% of a one-edit commit's 45 | None. The low bit of the message's length says whether a header follows, and none means a plain edit. A run of 4,096 such commits is as long as before (`TestHeaderOfAnEditTakesNoRoom`), but for a byte on each message of 64 to 127 bytes |
| Old commits | Hashing them as if they had an empty header | Their own first byte, and so their old hashes. Runs of them keep their signatures |
| Parts | "Part i of n" | The counts before and after. The zero value is a whole command, and the last part is `After == 0` |
| Naming a target or an original | With its hash, 32 bytes more | By its origin alone. The first draft had the hash, to tell apart the branches of a fork. But a journal's later entries have no hash once an earlier one is lost, and their copies need an original most |
| The table | A struct of version and sheet | An opaque string. The importer needed two more fields within minutes, and no other reader looks inside |
| What an owner of segments knows | A list of headers in each description of a run, or an origin in each sorted row | Neither. All commits of a run have one lineage: old or not, and copies of consecutive commits or not. So a description gains 2 bytes, or about 20 for copies, and answers for any dot by a subtraction |

The last rule costs a seal: a journal of old commits is made a run before the first new commit joins it.

A run's signature is checked over the run as it is encoded again. So the reader must refuse any second spelling, such as an explicit plain header. `TestHeaderIsHashedAndSigned` flips every bit to see that.

## What follows from it
- **History keeps its three ops.** A restore has an opaque part in base64, and programs switch on `op`. So it is shown as the patch or delete that gives the same record, beside `kind: "revert"`.
- **Credits needed a step that nobody had foreseen.** A revert of several data sets names their commits in its message. A copy keeps the message, but those commits may have been copied too, and a name that
  the root doesn't hold was taken for made up: the export lost its credits in silence. The names are translated through the copy's parent, and if one is still unknown the message's own joint credit stands in (`TestFindThroughCopies`).
- **A stamp keeps its dot in a record after all its fields were patched.** So such a record is still credited to its data set, and its history can be traced one step further.

## Tests that were replaced
- `TestAHistoryThatIsCutShortSaysSo` makes its second edit a put. After a patch the first put's stamp is still there, so the history was not cut short at all.
- `TestABoatOfProtocol1IsToldToUpgrade` is `TestEarlierProtocolsAreRefused`, for protocols 1 to 6, and `TestOutdatedBoatKeepsItsCommits`, with two real builds.
