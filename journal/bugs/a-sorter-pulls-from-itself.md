# A sorter pulls its own rows through a stream

**Found by** the runs on 100 real stations, in the counts of rows that jobs had pulled.

**How it showed.** Of 18 stations that were to build their own call's new segments, 13 had pulled every row. It cost time, and no answer.

**Cause.** A station that sorts a call for its side closes the set of rows once the job of sorting has borrowed it. The set stays for that job. But `Set.Borrow` refused any set whose
closing had been asked for, so the job of documents packed those rows, sent them to itself and sorted them again.

**Fix.** A set can be borrowed until it is freed.

**Test.** `TestBorrow_worksUntilTheSetIsFreed`.
