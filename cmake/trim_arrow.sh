#!/bin/bash
# Usage: cmake/trim_arrow.sh LIBARROW OUTPUT_PATH COMPILER
# Copies libarrow without its dependencies for cloud file systems, ORC and telemetry export, which Tercet does not use.
# They are 100 shared libraries, and take most of the CPU time of a small ingest (journal/design/cli-start-up.md). libarrow
# binds every symbol at load time, so libarrow-omitted.so defines theirs as one function that aborts. They are
# renamed, since they would otherwise override those of the AWS libraries that libtercet-s3.so loads.
set -euo pipefail
source_path=$1
output_path=$2
compiler=$3
source_directory=$(dirname "$source_path")
output_directory=$(dirname "$output_path")
stub_name=libarrow-omitted.so
export LC_ALL=C

omitted_pattern='^lib(aws-|azure-|google_cloud|orc\.|protobuf\.|absl_|opentelemetry_(exporter|otlp|proto))'
mapfile -t omitted_names < <(patchelf --print-needed "$source_path" | grep -E "$omitted_pattern")

list_symbols() { "$("$compiler" -print-prog-name=nm)" --dynamic --just-symbols "$@" | sort --unique; }
mapfile -t omitted_symbols < <(comm -12 <(list_symbols --undefined-only "$source_path") \
  <(list_symbols --defined-only "${omitted_names[@]/#/$source_directory/}"))

mkdir -p "$output_directory"
{
  cat <<'SOURCE'
#include <stdio.h>
#include <stdlib.h>
static void report_omitted_call(void) {
  fputs("tercet: Arrow called a library that cmake/trim_arrow.sh omits\n", stderr);
  abort();
}
SOURCE
  printf 'void omitted_%s(void) __attribute__((alias("report_omitted_call")));\n' "${omitted_symbols[@]}"
} | "$compiler" -x c -shared -fPIC -Wl,--as-needed -o "$output_directory/$stub_name" -

cp --dereference "$source_path" "$output_path.partial"
chmod u+w "$output_path.partial"
for name in "${omitted_names[@]}"; do patchelf --remove-needed "$name" "$output_path.partial"; done
for symbol in "${omitted_symbols[@]}"; do echo "$symbol omitted_$symbol"; done >"$output_path.symbols"
patchelf --rename-dynamic-symbols "$output_path.symbols" "$output_path.partial"
rm "$output_path.symbols"
patchelf --add-needed "$stub_name" "$output_path.partial"
patchelf --force-rpath --set-rpath "\$ORIGIN:$source_directory" "$output_path.partial"
mv "$output_path.partial" "$output_path"
