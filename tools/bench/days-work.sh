#!/usr/bin/env bash
# Times a data manager's day on a boat beside one station, and prints each step's seconds, CPU seconds and peak MiB.
# With "alone" each command opens the folder itself. With "socket" and "http" the boat serves, and the figures are
# those of both processes. It needs Linux, GNU time and curl, and fails if a step does or a revert leaves a difference.
set -euo pipefail
[ $# -ge 3 ] || { echo "usage: $0 BINARY alone|socket|http FILE-OF-RECORDS [NUMBER-OF-TAXA]" >&2; exit 2; }
binary=$(realpath "$1") how=$2 records=$(realpath "$3") taxa=${4:-1500000}
work=$(mktemp -d) boat_pid=
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
cd "$work"

boat() { "$binary" --dir boat "$@"; }
serve() { # FOLDER FLAGS
  "$binary" serve --listen 127.0.0.1:0 --dir "$@" >"$1.ready" 2>"$1.log" &
  until grep -qs ready "$1.ready"; do kill -0 $! && sleep 0.1 || exit 1; done
}
ticks() { if [ "$boat_pid" ]; then awk '{ print $14 + $15 }' "/proc/$boat_pid/stat"; else echo 0; fi; }

timed() { # NAME COMMAND
  local before peak=0
  before=$(ticks)
  [ -z "$boat_pid" ] || echo 5 >"/proc/$boat_pid/clear_refs" # which resets its peak
  /usr/bin/time -o used -f '%e %U %S %M' "${@:2}" >out 2>err || { echo "$1 failed:"; tail -c 500 out err; exit 1; }
  [ -z "$boat_pid" ] || peak=$(awk '/VmHWM/ { print $2 }' "/proc/$boat_pid/status")
  awk -v name="$1" -v ticks=$(($(ticks) - before)) -v peak="$peak" \
    '{ printf "%-24s %6.2f %6.2f %4d\n", name, $1, $2 + $3 + ticks / 100, ($4 > peak ? $4 : peak) / 1024 }' used
}

step() { # NAME PATH BODY ARGUMENTS, where the body is JSON, a file's name, or empty
  local call=(curl -sS --fail-with-body "${api:-}/api/$2")
  case $3 in
  '{'*) call+=(-H 'Content-Type: application/json' -d "$3") ;;
  ?*) call+=(-H 'Content-Type: application/octet-stream' -X POST -T "$3") ;;
  esac
  [ "$how" = http ] || call=("$binary" --dir "${folder:-boat}" "${@:4}")
  timed "$1" "${call[@]}"
  root=$(head -c 4000 out | grep -aoE '[0-9a-f]{64}' | sed -n 1p || true)
}

start() { # FOLDER
  [ "$how" != alone ] || return 0
  serve "$1" --api 127.0.0.1:0 --sync manual
  boat_pid=$! api=$(grep -oE 'api=[^ ]+' "$1.ready" | sed 's/^api=//; s|/$||')
}

undo() { # NAME, of the last step
  local made=$root
  boat sync >/dev/null 2>&1
  step "diff --stat" "diff?stat=true&from=$first" '' diff "$first" --stat
  step "revert of $1" revert "{\"root\":\"$made\"}" revert "$made"
  boat sync >/dev/null 2>&1
  boat diff "$first" >left 2>/dev/null
  [ ! -s left ] || { echo "the revert has left a difference"; exit 1; }
}

"$binary" init --dir station >/dev/null 2>&1
serve station
for name in boat courier; do
  token=$("$binary" --dir station invite --role boat 2>/dev/null)
  "$binary" --dir $name join "$token" --peer "$(cut -d' ' -f2 station.ready)" >/dev/null 2>&1
done

start boat
step import "import?name=${records##*/}" "$records" import "$records"
step "sync --to-file" sync/file '' sync --to-file commits
[ "$how" != http ] || mv out commits
own=("$boat_pid" "${api:-}")
start courier
folder=courier step "sync --from-file" sync/file commits sync --from-file commits
boat_pid=${own[0]} api=${own[1]}
first=$(boat sync | grep -oE '[0-9a-f]{64}')
boat keep >/dev/null 2>&1

for format in ndjson csv geojson geoparquet dwca; do
  step "export $format" "query?format=$format" '' export - --format $format
done
mv out archive.zip
step "import of it, dry run" 'import?name=archive.zip&dry_run=true' archive.zip import archive.zip --dry-run

all='"filter":{"id_from":"!"}'
step "update --dry-run" update "{$all,\"set\":{\"sex\":\"x\"},\"dry_run\":true}" update --id-from '!' sex=x --dry-run
step update update "{$all,\"set\":{\"sex\":\"x\"}}" update --id-from '!' sex=x
undo update
boat query --format csv --fields occurrenceID 2>/dev/null | awk '{ print $0 "," (NR == 1 ? "habitat" : "mud " NR % 97) }' >sheet.csv
step "import --update" 'import?name=sheet.csv&update=true' sheet.csv import --update sheet.csv
undo "the sheet"
step delete delete "{$all}" delete --id-from '!'
undo delete

# Each taxon has eight below it, and a name that is made of its number's digits.
awk -v n="$taxa" 'BEGIN {
  split("ba ce di fo gu la me ni po ru", syllable)
  print "taxonID,parentNameUsageID,acceptedNameUsageID,scientificName,taxonRank"
  for (i = 1; i <= n; i++) {
    name = "T"
    for (rest = i; rest > 0; rest = int(rest / 10)) name = name syllable[rest % 10 + 1]
    print i "," (i > 1 ? int((i + 6) / 8) : "") "," i "," name ",clade"
  }
}' >taxa.csv
step "taxa import" 'taxa/import?name=taxa.csv' taxa.csv taxa import taxa.csv
boat sync >/dev/null 2>&1
step "the same again" 'taxa/import?name=taxa.csv' taxa.csv taxa import taxa.csv
