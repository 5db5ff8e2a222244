#!/bin/sh
# Builds the first release's server and client with a benchmark that has --callers
# and the scenarios of overload, so that it can be measured as later versions are.
#
#   experiments/build-first-release.sh DIR
#
# It applies to commit 89c2b74, which is the release (9dbbff6) with its packages
# moved and nothing else changed. The benchmark is that of commit 38cb98c.
set -eu
mkdir -p "${1:?give a directory for the program}"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT

git archive 89c2b74 | tar -x -C "$tree"
git archive 38cb98c internal/proof/bench | tar -x -C "$tree"
go build -C "$tree" -o "$out/lately" ./cmd/lately
