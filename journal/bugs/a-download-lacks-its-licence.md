# A download lacked its licence, with status 200

**How it showed.** With the station out of reach, `/api/query?format=csv` and the page gave a file without its data set's credit, where `export` exits 3.
Found by the tester of the clients and connectors.

**Cause.** The handler did not look at whether the credits were whole.

**Fix.** It answers 503 unless the request has `partial=true`. The page asks before it saves such a file.

The command `query` at first exited 3 after printing such a file. The tester of that fix found it: a failed query must print nothing, and a kept one must work at sea.
It exits 0 again, as it promises only records. The file and stderr say that credits may be missing.

Credits that an older revert left unnamed are missing in port too, so such a download always needs `partial=true`, and the page always asks. That is no bug: the file
does lack them, and `export` treats it alike.

**Test.** `TestADownloadWithoutItsCreditsMustBeAskedFor` in `internal/api`, and `credits.txtar`.

**Cost.** At sea, scripts need `partial=true` for records that are only cached.
