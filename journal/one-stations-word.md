# What is taken on one station's word

**The problem.** [Two sides](two-sides.md) and [the seal](the-seal.md) stop a wrong root only if nothing that one station says reaches both
sides unchecked. One such thing was known: the description of a run, which says which commit follows which. So every input of a side, a lead, a witness
and a boat was listed, apart from the work that built them. That found five holes. Each has a test in `test/attack` that failed before its fix.

## Descriptions of runs
It had been shown only that a boat could be misled, by the answer to a search. **Both leads could be too.** They sealed a root with a commit
whose ancestor was never made. And there were three ways in, of which the search was the least:

| Way | Why it worked |
|---|---|
| `relay` | Custodians shelved the sender's description unread. So one station could put a false one on every shelf, in the place of the true one |
| An offer | A plan remembered the links of all that was offered, before any job had read the runs. An offer that added nothing was never read at all |
| The answer to `runs` | The first station to answer was believed |

**The wrong guess** was that two stations' word would be enough. After a relay, all three custodians would have sworn to the lie.

**The rule.** A description counts if the peer has read the run, if it chains by hashes to the run's tip, or if two stations sign for it.

| Option | Cost | Verdict |
|---|---|---|
| Read every run that is described | Each custodian and lead decodes every large call. An old atlas's boats fetch all edits since their bases | Only as the last resort |
| Check the run's signature | Nothing | Not enough: a writer can sign a false link, and a station is a writer |
| Send the digest of each commit's edits | 32 bytes and one hash a commit. The station that took the call has them already | **For relays and offers.** No trust is needed at all |
| Digests for searches too | None are stored, so custodians would read all old runs to answer | No |
| A boat asks a second station | It may reach only one, and both may have asked the same liar | No |
| Two custodians sign, and the boat's station passes that on | One more round trip after a search, and about 170 bytes a run | **For searches** |
| A lead remembers a plan's links once the root is sealed | Nothing | Unsound: another try, with true descriptions, can seal the same root |

These costs are counted, and not timed. An ordinary call makes no search, so it has no new round trip. Each custodian of a relay checks two more
signatures a run, and a large offer also carries its runs' own chunks. If the digests are lost, as in a restart, the next station reads the edits.

A lead *assumes* what it has no proof of, for one plan and only for the parts in it. Both sides' jobs read those.

## The other four
| Hole | Fix |
|---|---|
| A lead gave each root that its side made the summary of its base. A liar that sorted a misdescribed run could thus have it take one branch of a fork to hold the other, for good | Only if the plan assumed nothing, or the runs prove it |
| An only station's sides were the zero value, which any lead may put in an order. So one of two could have a job done from false rows, and wait to be revoked. The other then found the job by name, and **sealed a planted record** | Its sides have a number |
| Sorting a claimed run did not validate its edits, as uploads do. A partner signed a root with a malformed edit, whose run no peer would shelve | It does |
| A boat let go of its commits once the root had their numbers. A hostile station could answer a clone with the other's true root, and **the clone's commit was lost** | It wants proof for its own. That takes no request unless its writer has gone further elsewhere |

## The list
| Input | Who takes it | Why one liar can't spoil both sides |
|---|---|---|
| An offer's descriptions | Both leads | See above. Each side's sort compares them with the signed runs |
| Its chunks | Both leads | Each checks the signature, the author's role and the edits |
| Its holder and sorter | Both leads | Each uses only a station of its own side. That holds rows under the hash of the descriptions, and only once it has read the runs |
| Anchors, covers, samples, sums, new segments, derived rows | The lead of one side | They come from that side alone. Jobs and rows are named under the sides' hash |
| Orders and packed plans | An owner | It takes them only from a lead on its own side of the order's sides |
| The plan and its log | The partner | It plans by itself, and only compares logs |
| An assignment's base | The partner | It must be sealed, or the partner's own result under the same sides |
| The sides | Everyone | Any list parts the stations in two. Both leads sign its hash, and each refuses to share a side with the other |
| The muster, the bench, who is down | The partner, owners | They choose among one side |
| A backup | The next sequencer | Its base must be sealed. Its sides have the liar on one side, as they did when the jobs were ordered |
| Uncopied epochs, replays | The sequencer | Their roots get no seal, and so are no base. A segment that is made again must have the known hash |
| Locations, homes, hints | Owners, custodians | They say whom to ask. No root depends on them |
| Copies of segments, and the top nodes in votes and feeds | Both sides | They are stored unchecked, but the store hashes every chunk that it didn't make when it reads it |
| What the other side has only in part | The sequencer | A lie costs a copy, as any false claim of one does |
| Ancestry summaries | Everyone | They come only in seals. The partner stamps what it knows, and the sequencer checks that again |
| Heads, and so the tip | Witnesses, the sequencer | `admit` wants a seal, or settles the commits again |
| The logs of a run's bases | Both leads | They are read by hash, and are only claims, which must be proved |
| `recompute` | Both leads | Each fetches and reads all the runs itself |
| `merge`, a read or a tag by hash | A boat or station | The root must be sealed, or is settled again |
| Rosters | Everyone | They are signed statements. Keeping one back can only leave a peer with an old roster |
| An only station that gets a partner | The sequencer | It draws sides afresh, and its seal alone no longer counts |
| A station that is left alone | Itself | See above |

## What one station is still believed on
- **If it is the only one.** A station that joins it believes it until it has caught up.
- **What it relayed before the upgrade.** Shelves are not read again. `verify --commits` does that.
- **That a root has a boat's base, and other members' commits,** where the numbers agree. Proof would cost a search in ordinary calls. It matters
  only after a fork, and loses nothing: the base is ashore, and the others keep their own commits.
- **That it has a run's edits.** A relay is proved without reading them, and an offer need not be relayed. So its own run can be settled, and then be nowhere. This is by reading.
- **A line's number has 64 bits.** The partner chooses its salt last. If it serves two sequencers at once, about 2³³ hashes give both lines one
  number, and a summary can then say that one side of the split holds the other. This is reasoned, and has no test.
- **A search can be spoiled.** The first description counts as the one to prove. If its run doesn't exist, the asker waits, and fails.
- Counts of conflicts, and the rest of [the threat model's table](../docs/threats.md#one-hostile-station-or-two).
