#!/bin/sh
# Adds a record, corrects it, reads it back, and saves an export.
set -eu
url=${TIDEWATER_URL:-http://127.0.0.1:8080}
api() {
	path=$1
	shift
	curl --silent --show-error --fail-with-body -H "Authorization: Bearer ${TIDEWATER_API_TOKEN:-}" "$url/api/$path" "$@"
}

api commit -H 'Content-Type: application/json' --data '{"message": "haul 7", "edits": [
  {"op": "put", "doc": {"occurrenceID": "example:1", "scientificName": "Gadus morhua", "eventDate": "2025-06-30",
                        "decimalLatitude": 56.5, "decimalLongitude": 3.2, "individualCount": 3}}]}'
api commit -H 'Content-Type: application/json' --data '{"edits": [
  {"op": "patch", "id": "example:1", "set": {"individualCount": 4}}]}'

api query --get --data-urlencode 'species=Gadus morhua' --data 'bbox=3,56,4,57' --data 'from=2025'
api 'query?bbox=-5,50,15,62&format=geojson' --output north-sea.geojson
api conflicts
api status
