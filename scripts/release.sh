#!/usr/bin/env bash
# Builds one release archive per platform, and their checksums, in dist/.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly platforms=(linux/amd64 linux/arm64 darwin/arm64)
readonly version_path=internal/node/version/release.txt
version=$(<"$version_path")
if (($# > 0)); then
	echo "error: expected no argument; the version is that in $version_path" >&2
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
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -ldflags '-s -w' \
		-o "$staging_directory/$name/" ./cmd/...
	# The exclusions are an operator's own settings and keys.
	tar --exclude=deploy/compose/.env --exclude='deploy/compose/public/*' -cf - "${documents[@]}" | tar -C "$staging_directory/$name" -xf -
	tar -C "$staging_directory" -czf "dist/$name.tar.gz" "$name"
	archives+=("$name.tar.gz")
done

cd dist
shasum -a 256 "${archives[@]}" | tee "tuvalo-$version.sha256"
