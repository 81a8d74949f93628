#!/bin/bash
# Prints the scheduler's ablation table. Each row of variants.tsv is the product without one rule: other
# parameters, or a substitution in a file, which a build overlay applies. BenchmarkRandomLinks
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
while IFS=$'\t' read -r name file change; do
  [[ $name =~ $variant_pattern ]] || continue
  parameters='{}'
  echo '{}' >"$temporary_directory/overlay.json"
  if [[ $file == parameters ]]; then
    parameters=$change
  else
    sed -E "$change" "$file" >"$temporary_directory/variant.go"
    if cmp -s "$file" "$temporary_directory/variant.go"; then
      echo "variant $name: its substitution no longer matches $file" >&2
      exit 1
    fi
    printf '{"Replace": {"%s": "%s"}}' "$(realpath "$file")" "$temporary_directory/variant.go" >"$temporary_directory/overlay.json"
  fi
  printf '| %s ' "$name"
  go test -overlay "$temporary_directory/overlay.json" -vet=off -run '^$' -bench RandomLinks -benchtime 1x . \
    -parameters "$parameters" ${2:+-first-seed "$2"} </dev/null | grep '^|'
done <../../../experiments/scheduler/variants.tsv
