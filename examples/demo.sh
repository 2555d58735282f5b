#!/usr/bin/env bash
# Starts a local cluster, ingests generated data, runs one job of each kind, and removes everything.
# Usage: examples/demo.sh [TERCET_PROGRAM]
set -euo pipefail
root_directory=$(dirname "$(dirname "$(realpath "$0")")")
# The package has its programs in bin/, and a checkout in build/bin/.
if [[ -x $root_directory/bin/tercet ]]; then program_directory=bin; else program_directory=build/bin; fi
tercet=${1:-$root_directory/$program_directory/tercet}
work_directory=$(mktemp -d)
export TERCET_CLUSTER=$work_directory/cluster
trap '"$tercet" cluster down || true; rm -rf "$work_directory"' EXIT

run_step() {
  printf '\n$ tercet %s\n' "${*//$work_directory\//}"
  "$tercet" "$@"
}

run_step cluster up --workers 4 --memory 64MiB
run_step generate --records 2000000 --links 400000 --output "$work_directory/data"
run_step ingest flows "$work_directory/data/flows" --schema flow
run_step ingest links "$work_directory/data/links" --schema edge
run_step run "$(dirname "$0")/demo.json" --output "$work_directory/exports"
echo
