# Having `publish` fail closed

## The problem
Tests from outside found 43 faults in publishing, nearly all leaks with exit 0. They had four causes: a root that might be old, notes that
only one peer had, lists of what to keep back, and warnings that came after the commit. To patch each would have left the next.

## What decides
The source, the head, a fresh root, all their commits, and the public atlas with its history. Nothing else does.

| To be remembered | Is read from |
|---|---|
| A record's former data sets | Every edit of its id |
| Names that were once under a protected taxon | Every commit of a classification |
| What was generalized, or exact | Every put in the public history |
| The last source, serial and ended embargo | The public commit's message |
| That a rule is spelt rightly | The rules: `unseen: true` |

Names used to be forgotten when `generalize` changed. Then adding one taxon would release another's synonyms, so they are now kept for good,
and `unprotected` takes one out.

## The difference
| Option | Why not |
|---|---|
| Keep the counts of guards, and mend them | A count that is off by one is a leak, and three of the faults were such. Links between events would need counts too |
| Always read every record | One new record would cost as much as the first publication |
| **Keep the keys that any rule has touched, and read all if a change touches one** | A new or changed protected haul costs a whole reading, which took 0.14 to 1.8 s of CPU among 2 million records before |

The shortcut never hides or releases anything. If it is wrong by being too large, it only costs time. A whole reading was not timed again. It
has the same four passes as before, a second over the commits if a data set is withheld, and one or two over the public commits.
With 500,000 protected sightings, each its own event, the
first version peaked at 591 MiB, where it had at 954. Those have too many keys for a shortcut, so each of their publications reads all.

## Accepting
A flag for each rule would not do for a list of 5,000 species, and would have to be remembered somewhere. So that is said in the rules.
Records that become exact need no memory, as the public atlas shows them afterwards. One name for each would not do when a rule is dropped, so
the name is a hash of all their ids: it covers just those, and is harmless in a script.

A refusal still commits the withdrawal of what is withheld. It doesn't generalize, as that is what points a place out.

## Clocks
A port call can ask for the station's clock. With only one machine there is no second, so the time of the rules' commit stands in: an embargo
that was over when it was written is none, and any other ends when the manager commits the rules after its day.

## Wrong guesses
- That a record with no data set, at an embargoed record's place and day, is of its haul. One file had both, and named the data set of only
  one. A row without an event that came in such a commit is now taken at its word.
- That an unchanged sheet which is imported again under a name was covered. Its reproduction passed only because its place was that of another.
- That two concurrent editions of the rules should stop publishing. To hide what either does is as safe, and keeps withdrawals ordinary.
- That a family could count as "may be the taxon". So could Animalia. A record that says no more doesn't show that a skate was there.
- That shapes could be hashed as squares, like all else. A month of a quarter-degree cell was 40,000 keys, and a long track was missed.
- That a list of doubtful words could tell `Dipturus unid.` from another species. That was a list of what to hide again.
- That a withdrawal could carry the new serial and no more. The next run then took the rules for old, and checked no record.

A trial from outside found those three and thirteen more, five of them caused by this work. Each has [its account](bugs/README.md).

## What can't be helped
A credit's title, another haul's remark, and an id that has a withheld value in some code are text that nothing can judge. The hauls before and
after a protected one are other places. The manual lists those.

## The search
`TestNoPlantedSecretIsPublished` plants texts in random histories of two publishers, with cut publications, lost answers and restored public
folders. It looks for them in every byte that the public atlas is given, and in every root of its log. It also compares each publication
with a first one. `-seeds` runs more.

Six faults were put into the code, one at a time: no refusal of either kind, no withdrawal beside a refusal, a shortcut that is always taken,
no shapes, and no embargo by occasion. The first version of the test missed three. Its hauls had one `locality`, which tied them without their
track, and it seldom published just after a withholding. It now finds all six.
