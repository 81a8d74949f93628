#!/bin/bash
# Prints the scheduler's ablation table. Each row is the product without one rule: a
# substitution from variants.tsv, applied through a build overlay. BenchmarkRandomLinks
# runs it on virtual time with 2,000 weak and 2,000 fast viewers of 100 random streams.
#
# usage: experiments/scheduler/compare.sh [VARIANT_REGEXP [FIRST_SEED]]
set -euo pipefail
cd "$(dirname "$0")/../../internal/stream/scheduler"
variant_pattern=${1:-.}
temporary_directory=$(mktemp -d)
trap 'rm -r "$temporary_directory"' EXIT

echo '| Without | Weak: base efficiency, % | Frame efficiency, % | Median age, ms | Stale, % | Viewers with a late frame | Resets | Fast: viewers that lost a frame | p99 age, ms |'
echo '|---|---|---|---|---|---|---|---|---|'
while IFS=$'\t' read -r name file substitution; do
  [[ $name =~ $variant_pattern ]] || continue
  sed -E "$substitution" "$file" >"$temporary_directory/variant.go"
  if [[ $name != nothing ]] && cmp -s "$file" "$temporary_directory/variant.go"; then
    echo "variant $name: its substitution no longer matches $file" >&2
    exit 1
  fi
  printf '{"Replace": {"%s": "%s"}}' "$PWD/$file" "$temporary_directory/variant.go" >"$temporary_directory/overlay.json"
  printf '| %s ' "$name"
  go test -overlay "$temporary_directory/overlay.json" -vet=off -run '^$' -bench RandomLinks -benchtime 1x . ${2:+-first-seed "$2"} </dev/null |
    grep '^|'
done <../../../experiments/scheduler/variants.tsv
