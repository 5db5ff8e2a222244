#!/bin/sh
# Builds the first release's server and client with today's benchmark, so that
# both versions can be measured by the same callers and scenarios.
#
#   experiments/build-first-release.sh DIR
#
# It applies to commit 89c2b74, which is the release (9dbbff6) with its packages
# moved to today's places and nothing else changed.
set -eu
mkdir -p "${1:?give a directory for the program}"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT

git archive 89c2b74 | tar -x -C "$tree"
rm -r "$tree/internal/proof/bench"
cp -R internal/proof/bench internal/proof/oracle internal/proof/workload "$tree/internal/proof/"
go build -C "$tree" -o "$out/lately" ./cmd/lately
