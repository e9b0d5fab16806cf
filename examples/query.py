"""Counts the North Sea's records by species, a page at a time. Needs only the standard library."""
import collections
import json
import os
import urllib.parse
import urllib.request

URL = os.environ.get("TIDEWATER_URL", "http://127.0.0.1:8080")
HEADERS = {"Authorization": "Bearer " + os.environ.get("TIDEWATER_API_TOKEN", "")}


def pages(**params):
    while True:
        address = f"{URL}/api/query?{urllib.parse.urlencode(params, doseq=True)}"
        with urllib.request.urlopen(urllib.request.Request(address, headers=HEADERS)) as answer:
            page = json.load(answer)
        yield page
        if "next" not in page:
            return
        # Naming the root keeps every page in one snapshot, whatever is written meanwhile.
        params.update(root=page["root"], after=page["next"])


species = collections.Counter()
for page in pages(bbox="-5,50,15,62", fields="scientificName", limit=1000):
    species.update(record.get("scientificName") for record in page["records"])

print("Tidewater root", page["root"])
for name, n in species.most_common(10):
    print(f"{name}: {n}")
