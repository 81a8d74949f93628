#!/bin/bash
# Measures variants of the scheduler on virtual time. Each is the product with one
# substitution from variants.tsv, applied through a build overlay.
#
# usage: experiments/scheduler/compare.sh [VARIANT_REGEXP [LINKS/ENVIRONMENT]]
set -euo pipefail
cd "$(dirname "$0")/../.."
variant_pattern=${1:-.}
benchmark=${2:-^tuned/idle}
temporary_directory=$(mktemp -d)
trap 'rm -r "$temporary_directory"' EXIT

while IFS=$'\t' read -r name file substitution; do
  [[ $name =~ $variant_pattern ]] || continue
  sed -E "$substitution" "$file" >"$temporary_directory/variant.go"
  if [[ $name != product ]] && cmp -s "$file" "$temporary_directory/variant.go"; then
    echo "variant $name: its substitution no longer matches $file" >&2
    exit 1
  fi
  printf '{"Replace": {"%s": "%s"}}' "$PWD/$file" "$temporary_directory/variant.go" >"$temporary_directory/overlay.json"
  echo "## $name"
  go test -overlay "$temporary_directory/overlay.json" -vet=off -run '^$' -bench "Links/$benchmark" -benchtime 1x ./internal/stream/scheduler </dev/null |
    grep '^|'
done <experiments/scheduler/variants.tsv
