# A second table with the same ids replaced the first one's rows

**Found by** the reading of the known issues, and reproduced on the command line.

**How it showed.** `oban.csv` and `mallaig.csv` both had the ids `obs-1` to `obs-6`, one species and one day. Every locality, observer and count differed. The second import exited 0, and Oban's rows were gone.

**Cause.** Only name, position and date were compared, and a file was a correction unless two of those differed.

**Fix.** The ledger has a hash of each field, and of the file's name. A file that replaces several things in most rows is refused, at sea too. [The design](../tables-that-share-ids.md#every-field-and-the-files-name) has the rule and its limit.

**Test.** `TestSecondTable`, and `shared_ids.txtar`.
