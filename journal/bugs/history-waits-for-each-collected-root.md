# `history` waited for each half-collected root

Covers `history-waits-for-each-collected-root`.

**How it showed.** With seven of eight stations having collected some old roots, `history --timeout 10s` took 20 to 40 s. Even where all had, each such root cost 2 s.

**Cause.** It read each parent first, and then read it again for the whole timeout if any station still retained it.

**Fix.** A parent that can't be read in 2 s is passed over if any station has collected it. After the first, it asks before it reads. The search of all commits
then gives the whole answer, or it is `truncated`, as for any collected root. The reproduction takes 2.2 s. In the checker's large profile, `history` must again succeed, with the usual timeout.

**Test.** `TestHistoryDoesNotInsistOnARootThatSomePeersHaveCollected` in `internal/atlas`.

**Cost.** In an atlas of over 250,000 edits, `history` may end at a root that one station has collected although the others could still supply it.
