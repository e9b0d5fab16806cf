# Ranges of one answer

## The problem
An address with no root has a new answer after each commit, and HTTP doesn't say which one a range is meant for. GDAL and `wget` send no
`If-Range`, and look at no `ETag`.

| Option | Verdict |
|---|---|
| Redirect a `HEAD` to the address with its root | Tried with 301, 302, 307 and 308. GDAL 3.6 follows it, and then asks the first address for every range |
| Tell programs apart by `User-Agent` | GDAL 3.6 sends none |
| Serve only the current answer | On a busy atlas no read would end |
| Send the whole file if in doubt | `wget` skips the bytes that it has, and joins two answers |
| **Go by the `ETag`, or else the connection, or else by there being one answer; otherwise refuse** | Chosen |

The peer remembers each answer that it has given in the last two minutes, also to a plain `GET`. A connection doesn't count if its
request names a proxy.

## What it costs
A program that reads over several connections with no `If-Range` gets 409 for two minutes after its address has had another answer.
A root in the address avoids that. DuckDB was not run against this.

A download that is resumed after more than two minutes, with no `If-Range`, can't be told from a new one.
