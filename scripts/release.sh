#!/usr/bin/env bash
# Builds one release archive per platform, and their checksums, in dist/.
#
#   scripts/release.sh [VERSION]
#
# VERSION defaults to the output of git describe.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly platforms=(linux/amd64 linux/arm64 darwin/arm64)
version=${1:-$(git describe --tags --match 'v*' --always --dirty)}
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
	echo "error: VERSION '$version' must start with a letter or digit and contain only those, '.', '+', '_' and '-'" >&2
	exit 1
fi

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p dist

# The manual, and every file that it links to.
documents=(README.md CHANGELOG.md deploy docs journal scenarios client/example_test.go)
while IFS= read -r path; do
	documents+=("$path")
done < <(find audit experiments internal protocol -name '*.md')

archives=()
for platform in "${platforms[@]}"; do
	name=tuvalo-$version-${platform/\//-}
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
		-ldflags "-s -w -X tuvalo.example/spectator/internal/node/version.release=$version" \
		-o "$staging_directory/$name/" ./cmd/...
	tar -cf - "${documents[@]}" | tar -C "$staging_directory/$name" -xf -
	tar -C "$staging_directory" -czf "dist/$name.tar.gz" "$name"
	archives+=("$name.tar.gz")
done

cd dist
shasum -a 256 "${archives[@]}" | tee "tuvalo-$version.sha256"
