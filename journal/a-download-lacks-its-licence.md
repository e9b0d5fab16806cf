# A download lacked its licence, with status 200

**How it showed.** With the station out of reach, `/api/query?format=csv` and the page gave a file without its data set's credit, where `export` exits 3.
Found by the tester of the clients and connectors.

**Cause.** The handler did not look at whether the credits were whole.

**Fix.** It answers 503 unless the request has `partial=true`. The page asks before it saves such a file. `query` exits 3 after printing one, as `export -` does.

**Test.** `TestADownloadWithoutItsCreditsMustBeAskedFor` in `internal/api`.

**Cost.** At sea, scripts need `partial=true` for records that are only cached.
